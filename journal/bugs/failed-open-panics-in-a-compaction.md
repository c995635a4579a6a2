# A disk error during a node's start could end in a panic

- **Found by:** one run of the replication tests, which panicked in a compaction, on Pebble's closed file cache. That test is unknown. Failing the creation of the `OPTIONS` file reproduced such a panic at once.
- **How it showed:** The process ended with a panic inside Pebble instead of the disk's error.
- **Cause:** `pebble.Open` of v2.1.7 flushes the write-ahead logs, which can start compactions and the collection of table statistics. If a later step fails, it closes its caches without waiting for them.
- **Fix:** From that flush until `Open` returns, a file system error is fatal and never reaches Pebble, like an error in background work.
- **Rejected:** Delaying compactions leaves the collection of statistics, which cannot be enabled after `Open`. Keeping the file cache open leaves the block cache's handle, which Pebble also closes.
- **Test:** `TestErrorAfterTheFlushOfOpenIsFatal`.
