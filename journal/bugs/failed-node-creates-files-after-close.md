# A failed node created files after it was closed

Found by CI, where `TestCorruptDiskStopsNode` once could not remove its directory.

**Cause.** After a storage failure, `Host.Close` waits for no goroutine, because one may be blocked on the disk. The goroutine that prepares the log's spare
segment, and Pebble's background work, could then still create files.

**Fix.** `Close` waits for the creations, renamings and removals in progress, and blocks later ones.

**Cost.** If the disk hangs in such a call, the node exits 5 s later.

**Test.** `TestCloseOfFailedHostWaitsForFileCreation`.
