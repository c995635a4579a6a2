# One BatchTransactions stalled every other caller

Found by a model tester. Batches of 256 reservations of 3M patients left a study 1 of 10 rounds, and failed most reservations of another hospital.

**Cause.** A batch has one admission ticket and started all of its calls at once, so their commands preceded all others in each shard's log.

**Fix.** A batch reserves about a million patients at a time, or one larger set. Sets below 4,096 patients do not wait.

**Cost.** A batch of large sets runs in turns. Calls that have not started by its timeout fail as unavailable. The statements of a `BatchReads` still start together.

**Tests.** `TestBatchRunsLargeReservationsInTurn`.
