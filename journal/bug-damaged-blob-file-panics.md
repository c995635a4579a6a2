# A damaged blob file made Pebble panic

Found by a model tester, from the code.

**Cause.** Pebble v2.1.7 panics when it opens a blob file that is missing or has no valid footer. A read recovers from that, but a compaction cannot.

**Fix.** The file system checks the footer first, and returns the storage error with the file's name.

**Not fixed.** Pebble does not ask the file system for a file that was already missing at the start. If a compaction needs it before a read does, the node stops with the panic.

**Test.** `TestDamagedBlobFileIsAnErrorInsidePebble`.
