# `node excuse` accepted two of a group's three voters

- **Found by:** a model tester.
- **How it showed:** Two voters of a group had been down for `replace_after_s`, and `pomona node excuse 3 4 --fenced` succeeded. When node 4 returned with its disk, every node ignored it, so only a restore was left.
  Without the planned move the command was refused, but had already excused node 3 for good.
- **Cause:** The guard counted the placement's voters, which are a target. The planner had replaced a dead voter there with an empty replica, while the group had no quorum to follow it.
  The guard of a revocation and the advice of `status` each counted in their own way. The command sent one node at a time.
- **Fix:** `placement.KeepsMajority` counts the lost nodes among the voters and the leaving nodes, against the smallest membership. All three use it. Each request names the nodes that follow, and
  the node checks all of them before it stores the first.
- **Rejected:** Asking the replicas for their voters. Each node checks an excuse again when it learns of it, and may reach none of them.
- **Cost:** While a group moves, the loss of its incoming node counts even if that is still a learner. Until the cluster version is 5, a refused command can still have excused its first node.
- **Tests:** `TestExcuseCountsTheVotersOfAnUnfinishedMove`, `TestMajorityMustHoldInEveryMembershipOfAMove`, `TestAdviceForAGroupWithoutALeader`.
