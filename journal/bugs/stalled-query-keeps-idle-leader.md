# A stalled query causes no handover in an idle group

Suspected by a model tester, and shown by a test of three hosts in one process. The node still led after its query had blocked for 8 s.

**Cause.** A replica's latency counts only its own tasks. A query is none, so it counts only once a command waits for its lock. With one command, leadership moved after 3.5 s.
A decision group's clock supplies one every 250 ms. An idle shard or catalog waits for the next comparison of replicas, which is due within 225 s.

**Why it stayed open in version 3.** Only reads are delayed, and no spend is lost. Counting queries would change when every leader hands over, and an
[earlier such change](stalled-value-io-keeps-leader.md) moved leadership between similarly slow nodes. No fix was attempted.

**Fix.** Queries count in a replica's [one measure](../leader-latency.md#one-measure), on followers too.

**Test.** `TestIdleLeaderWithAStalledQueryHandsOver`.
