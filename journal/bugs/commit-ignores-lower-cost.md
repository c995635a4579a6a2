# A node that missed a new policy ignored a commit's lower cost

Found by a model tester, with cut links. A patient paid the reserved 64% of the allowance, and the commit had stated 0.64%.

**Cause.** The node computes one cost for each policy in its cache, and the decision group took a missing one for the reserved cost. Only openings
[were rejected](core-new-policy-denied.md) for outdated policies.

**Fix.** From cluster version 3, the group rejects the commit of a round or transaction that has fewer costs than its reservation. The node then reads the policies
from the group and commits again. An earlier charge stays, because the log has only a digest of the commit's mechanism.

**Test.** `TestCommitNeedsACostForEachReservedPolicy` and `TestCommitLowersTheCostAtANodeThatMissedThePolicy`.
