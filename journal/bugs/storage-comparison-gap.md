# A restart postponed the comparison of replicas

Found by a model tester. After a restart of their preferred leader, two groups had compared no hashes 260 s after the cluster's start.

**Cause.** Only the leader's timer starts a comparison, and it restarted at zero.

**Fix.** A leader also proposes a hash entry 2 to 10 s after its own start, or after a restarted member has recovered. No election waits for it.

**Cost.** Each start of a node makes its groups hash their state once or twice more.

**Test.** `TestLeaderComparesReplicasOnceAfterEachStart`.
