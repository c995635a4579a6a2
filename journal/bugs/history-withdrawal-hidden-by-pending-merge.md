# A pending merge hid a withdrawal

Found by a model tester. `GetBudget` of a withdrawn duplicate had `consent_withdrawn` false until the merge finished.

**Cause.** The read returned the kept token's answer, and only the merge's last step copied the withdrawal.

**Fix.** The read keeps a withdrawal of any token on its path. The reference model then found that a duplicate's own duplicates bypass it,
so the merge's first command also copies its withdrawal.

**Cost.** None.

**Test.** `TestPendingMergeShowsWithdrawalAndOutlastsAnImport` and `TestPersonsMatchTheReferenceModel`.
