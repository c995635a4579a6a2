# A fast clock on the backup's host understated spend

Found by a model tester. With 2 minutes of offset, a restore skipped 33 of 61 rounds.

**Cause.** The gap started at that host's time.

**Fix.** It starts by the slowest clock among that host and the exporting nodes, or at the earliest head of an audit log's copy.

**Cost.** A slow node raises the charge. Nothing detects an error that all those clocks share.

**Test.** `TestBackupStartsByTheSlowestClock`.
