# A restore reversed a merge that only the access log had

Found by a model tester. The restored ledger refused the original command, and left 0 of 1.037 to a person without spend.

**Cause.** The log does not show the direction. The restore kept the lower Rényi order, at which the stricter policy had no capacity.

**Fix.** It uses the rule for an unsent merge, which prefers the direction in which both policies have capacity.

**Test.** `TestRestoreKeepsTheOrderOfALoggedMergeThatHasCapacity`.
