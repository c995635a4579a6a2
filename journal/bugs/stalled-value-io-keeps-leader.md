# One stalled read or write at a leader stopped its group

Found by a model tester, who blocked one call on a leader's `values.dat`. The group served nothing, and a crashed aggregator's holds remained after 75 s.

**Cause.** A replica's latency included only the log's syncs and the network. Those were fast, so the leader kept sending heartbeats and never handed over.

**Fix.** The latency includes the time for which a queue has finished no task: from 1 s for the log, 3 s for the state machine, and 10 s for a
checkpoint whose backlog refuses commands. The holds ended after 5.3 s with a stalled write, and 5.4 s with a stalled read.

A second tester made leadership move between similarly slow nodes, because a follower just below the threshold reported nothing. Its thresholds are now a third as long.

**Cost.** A leader also hands over if one query blocks its state machine for that long. Shorter delays of `values.dat` alone slow the group without a handover.

**Test.** `TestLeaderIsJudgedByItsCommandsWhateverDelaysThem` and `TestFollowerReportsAStallJustBelowTheLeadersThreshold`.
