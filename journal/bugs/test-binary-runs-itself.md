# A test binary ran its own suite recursively

- **Found by:** hundreds of directories of one test in the temporary directory, during the search for a `bind: address already in use` on port 0 in CI.
- **How it showed:** A test of another package could not get a port. Tests that ran beside `internal/tools/localcluster` were starved, and detached fake servers outlived the run.
- **Cause:** That package's test binary stands in for `pomona`. Before it starts a process, a cluster runs `BINARY version --json`. The fake did not know that command, and ran all tests, whose clusters did the same. Only the 10 s timeout of each level bounded the recursion.
- **What misled:** A count of TCP sockets over a whole CI run peaked at 2,929 ports of 28,232. A reserved port is bound and never listens, so `ss` does not list it. No process of the product reconnected without a backoff. Counting each package's connections showed 28,984 for this one, against at most 2,628 for the others but one, the disaster check, whose nodes are down for much of the time.
- **Fix:** The fake refuses any command that it does not know. No package needs ports of its own.
- **Measured:** The package, with the race detector, in namespaces of its own:

  | | Peak processes | Peak sockets | Duration |
  | --- | --- | --- | --- |
  | Before, at a load average of 400 | 674 | 2,746 | 84 s |
  | After, likewise | 30 | 52 | 10 s |
  | Before, on an idle machine | 1,147 | 7,375 | 77 s |

  No run used all ports, so this is the likely cause of that error, and not a proven one.

- **Tests:** `TestFakeBinaryRunsNoTestsForAnUnknownCommand`
