# A patient of the gap changed policy in a restore

Found by a model tester. A patient with capacity 0.55 was charged 3.0, because another hospital repeated its import first.

**Cause.** Nothing outside the ledger recorded a policy, and a later enrollment was charged by the policy that it claimed, for which a
denied transaction costs 0.

**Fix.** Every enrollment has a receipt with its policy and indexes, and the restore enrolls those patients and recreates their policies. If
a patient of the gap may lack a receipt, later enrollments bear the highest charge of any policy.

**Cost.** An import makes one more call, two synced writes and about 30 bytes of receipt for each row. Later patients of a small policy can
bear a large policy's charge. A patient without any receipt still takes the first policy claimed.

**Test.** `TestRestoredLedgerNeverExceedsLostLedger` and `TestGapPatientWithoutReceiptPaysUnderAnyPolicy`.
