# A surviving node of a lost ledger answered clients

Found by a model tester. After a restore, one old node resumed, and a quarter of the commands got retired patient indexes or lost policies from it.

**Cause.** `ResolvePatients` and `ListPolicies` answer from a node's own copies, without a quorum.

**Fix.** Both need an answer from the quorum of some group within the last second, which a minority never gets. A node that a member of its placement
denies asks that member for its `restore_id`. If it serves a later one, the node records that and exits, which also stops an old majority. A standby
does not count, so a rehearsal of a restore on a spare machine stops nothing.

**Cost.** Up to one more read each second on each node. `ListPolicies` fails while no group has a leader.

**Tests.** `TestSurvivorOfLostLedgerAnswersNobody` and `TestRestoreRefusesUnsafeStepsAndExcludesSurvivors`.
