# A budget read showed more than the patient had at any instant

Found by a model tester.

**How it showed.** With 4/9 of the allowance reserved, a read began; a second transaction committed 4/9, and then the first was released. The read showed the whole capacity.

**Cause.** The node read the shard's balance, and then added the refunds of the holds that the decision groups had ended by then. A refund that is later than the balance can follow a charge that the balance lacks.

**Fix.** A decision counts only if it was known before the balance was read. If a hold has ended, the node reads the shard again. Holds that are undecided after a read were undecided during it, so an answer with no other hold is exact at that instant. After three reads the remaining holds count as reserved, and the answer is provisional. That costs one more read of the shard and its decision groups for about 100 ms after each of the patient's transactions, and makes most reads of a very busy patient provisional.

**Test.** `TestReadCountsOnlyDecisionsThatPrecedeItsBalance`. The simulation now requires each read to equal the budget of one instant, and has the defect `read_refunds_later_release`.
