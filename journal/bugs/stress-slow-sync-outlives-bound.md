# With syncs of 8 s, a crashed aggregator's holds outlasted 60 s

Found by a model tester, who delayed every sync of all ledger nodes by 8 s and killed an aggregator. The holds lasted 71 to 79 s.

**Cause.** The lease's expiry and its settlement are two commits in sequence, and each waited for more syncs than it needs.

- The probe that measures the disk started a sync whenever the last one ended. So each write of the log waited for a probe's sync and then for its own, and an
  entry also waited for the previous write: up to four syncs.
- A leader with four uncommitted entries held further commands back until one had committed. The clock's steps alone filled that pipeline.

**Fix.** While writes take over 1 s, they are the measurement, and no probe runs between them. A command waits at most 0.5 s for the pipeline. A commit then takes at
most two syncs. The holds lasted 39.3 and 39.4 s in two runs.

**What remains.** By that count, the bound holds for syncs of up to about 13 s: 7 s until the lease expires, and four syncs. No design meets it for every latency. A refund
must follow a durable abort, or a new leader could still commit the attempt, and the refund must itself be durable before a read shows it. Even with one sync
each, syncs of 28 s exceed 60 s.

**Cost.** A leader whose commits take over 0.5 s appends up to two more entries a second.

**Tests.** `TestHoldOfACrashedAggregatorEndsInTimeWithSlowSyncs` for the pipeline, and `TestNoProbePrecedesAWriteToASlowDisk`.
`TestHoldOfACrashedAggregatorEndsInTimeWithAnySyncLatency` is an expected failure, with syncs of 15 s.
