# After an interrupted policy creation, a node that had missed the policy refused commits

Found by a model tester, with a crash and cut links. A node that reached only the decision group's leader answered every commit that had a mechanism
with `UNAVAILABLE`, for up to 30 s. Charges stayed exact.

**Cause.** [An earlier fix](commit-ignores-lower-cost.md) rejects a commit with fewer costs than its reservation, and the node then reads the group's policies.
Those lack a policy whose creation ended after the catalog's commit, or preceded cluster version 3. The node recovered only when its random poll selected the leader.

**Fix.** After a second such rejection, the node asks all peers, takes the first newer list, and commits again. If no peer that it reaches has the policy,
it cannot compute the cost, and answers `UNAVAILABLE` within 2 s.

**Test.** `TestCommitFetchesAPolicyThatTheDecisionGroupLacks`.
