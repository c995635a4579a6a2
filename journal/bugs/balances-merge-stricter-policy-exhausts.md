# A merge exhausted a person who had spent nothing

Found by a model tester. Keeping an unused token of epsilon 8 and order 4 over one of epsilon 2 and order 12 left no allowance.

**Cause.** Epsilon 2 allows nothing at order 4, and the check of the direction looked only at the duplicate's spend.

**Fix.** A new merge is also refused if it leaves nothing and the opposite one leaves something.

**Cost.** None. A merge that has finished is final.

**Test.** `TestMergeIntoALaxPolicyWithoutAllowanceIsRefused`.
