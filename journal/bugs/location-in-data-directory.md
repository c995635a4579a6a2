# A location inside a node's data directory counted as a copy

- **Found by:** a model tester.
- **How it showed:** `archive add` accepted it. A withdrawal that only it had was lost with the disks.
- **Cause:** Nothing compared the paths.
- **Fix:** A change, and each node's first check of a location, resolve the path and look for a data directory above it. A node also refuses to start with such a path in its configuration, so that an upgrade shows it while version 4 can still replace the location.
- **Rejected:** Comparing only with the node's own directory: the other nodes of the machine would still count the location.
- **Limit:** A bind mount of a part of a data directory is not recognized.
- **Test:** `TestLocationCountsOnceAndNeverInADataDirectory`, `archive.txtar`.
