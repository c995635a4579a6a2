# A restore reversed a merge that only the access log had

Found by a model tester. The restored ledger refused the original command, and left 0 of 1.037 to a person without spend.

**Cause.** The log does not show the direction. The restore kept the lower Rényi order, at which the stricter policy had no capacity.

**Fix.** It uses the rule for an unsent merge, which prefers the direction in which both policies have capacity.

**Cost.** A person who is exhausted in both directions may be restored in the opposite one, and the ledger then accepts only that repetition.

**Test.** `TestRestoreKeepsTheOrderOfALoggedMergeThatHasCapacity`.
