# With syncs of 8 s, a crashed aggregator's holds outlasted 60 s

Found by a model tester, who delayed every sync of all ledger nodes by 8 s and killed an aggregator. The holds lasted 71 to 79 s.

**Cause.** The lease's expiry and its settlement are two commits in sequence, and each waited for more syncs than it needs.

- The probe that measures the disk started a sync whenever the last one ended. So each write of the log waited for a probe's sync and then for its own, and an
  entry also waited for the previous write: up to four syncs.
- A leader with four uncommitted entries held further commands back until one had committed. The clock's steps alone filled that pipeline.

**Fix.** While writes take over 1 s, they are the measurement, and no probe runs between them. A command waits at most 0.5 s for the pipeline. A commit then takes at
most two syncs. The holds lasted 39.3 and 39.4 s in two runs.

**What remains.** By that count, the bound holds for syncs of up to about 13 s: 7 s until the lease expires, and four syncs. The simulation, in which a write always waits for a sync in
progress, needs six: 24, 48 and 72 s for syncs of 4, 8 and 12 s.

**The least that any design needs is one sync.** An aggregator can crash just after it has sent its commit. Until that write has ended, the hold cannot count as committed, because the
record may be lost, or as released, because it may become durable. So no design meets the bound with syncs of over 60 s, or of over 30 s if a write waits for the sync in progress.

Ours needs two commits, the abort and then the refund on each shard. To need only the first, a shard would have to show a refund that it has not stored, or every budget read and reservation
would have to ask the decision groups about its holds. Either changes what a read or a reservation may rely on, to halve a wait on disks at which no lease of 5 s can be renewed. We did not build it.

**Cost.** A leader whose commits take over 0.5 s appends up to two more entries a second.

**Tests.** `TestHoldOfACrashedAggregatorEndsInTimeWithSlowSyncs` for the pipeline, and `TestNoProbePrecedesAWriteToASlowDisk`.
`TestHoldOfACrashedAggregatorEndsInTimeWithAnySyncLatency` is an expected failure, with syncs of 15 s.
