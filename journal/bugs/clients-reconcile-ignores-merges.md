# Reconciliation ignored merges

Found by a model tester. An overspent person was `consistent`, and every duplicate token showed the whole allowance as spent.

**Cause.** `ListHospitalBudgets` gave a duplicate 0 remaining units and no mark, and each index was compared alone.

**Fix.** The response has the kept balance of each duplicate, and the comparison adds up the tokens of a person.

**Cost.** The ledger makes one more read for each duplicate. Charges at another order than that of the kept token are not added.

**Test.** `TestReconciliationAddsUpAMergedPerson`.
