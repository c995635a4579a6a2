# A node that missed a new policy denied its patients

Found by a model tester, with two cut links. A reservation denied an unspent patient, and that answer was final for its key.

**Cause.** A node has no cost for a policy that its cache lacks. Only `policy update` made the decision groups [reject such a node](core-stale-ceiling.md).

**Fix.** `policy create` does so too. The node then reads the policies from the group.

**Cost.** `policy create` needs a majority of every decision group.

**Test.** `TestNewPolicyAppliesAtANodeThatMissedIt`.
