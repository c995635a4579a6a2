# Rounds that a slow disk shed named the network

Found by a model tester.

- **How it showed:** Each write to `values.dat` took 0.5 s on every node. Shed rounds said "the bottleneck is network".
- **Cause:** A node judged its disk only by small syncs of the log. Large entries go to another file, and a disk that lacks bandwidth can still sync quickly.
- **Fix:** The host also measures the writes of large entries. The bottleneck is the disk if one takes a quarter of the commit delay. Only the name
  changes, and no limit or timeout.
- **Test:** `TestSlowWritesWithFastSyncsAreADiskBottleneck` and `TestWriteLatencyCoversPendingAndRecentLogTasks`.
