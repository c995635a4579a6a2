# A damaged blob file made Pebble panic

Found by a model tester, from the code.

**Cause.** Pebble v2.1.7 panics when it opens a blob file that is missing or has no valid footer. A read recovers from that, but a compaction cannot.

**Fix.** The file system checks the footer first, and returns the storage error with the file's name. Pebble does not ask the file system for a
file that was already missing at the start, so the node first opens the store read-only, and looks for each blob file of its manifest.

**Cost.** A start reads Pebble's manifest and write-ahead log twice.

**Test.** `TestDamagedBlobFileIsAnErrorInsidePebble` and `TestOpenRefusesAStoreWithoutItsBlobFile`.
