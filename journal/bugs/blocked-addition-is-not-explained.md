# An addition of decision groups waited for a lost node without naming it

Found by a model tester, who killed a voter just after the catalog had recorded the addition. The earlier groups kept serving, and no key was
charged twice. But `node add-groups` ended with "the moving groups are []", and `status` said that replicas were moving and advised `node replace`.
The remedy is `node excuse`, whose help says to use it only when `status` names it. Only the nodes' logs did.

**Cause.** The status lists the groups that can own a name. An added group is not among them until all added groups exist.

**Fix.** The status has the unfinished addition, with the voters that it waits for. Listing the new groups instead would have made the cluster
"not ready" although every round can run.

**Test.** `TestBlockedAdditionOfGroupsNamesItsNode`.
