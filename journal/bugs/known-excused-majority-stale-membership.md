# Two excuses let an old disk recover by itself

Found by a model tester. A node restarted from a copy that listed two removed nodes as its fellow voters. Once the operator had excused both, it
recovered without a reply, formed a majority with a lagging node, and a confirmed charge was lost.

**Cause.** Recovery dropped any number of excused voters from those that it awaits.

**Fix.** With an excuse, a recovery ends only if the replica and the voters that replied are a majority of each membership that it considers.
An empty disk does not count. A node also refuses an excuse that leaves a group of its placement without a majority.

**Cost.** A group that has lost a majority of its disks can no longer be forced to serve. It needs a restore, as the runbook already said.

**Tests.** `TestExcusesEndRecoveryOnlyWithMajorityOfStoredReplicas` and `TestExcuseThatLeavesNoMajorityIsRefused`.
