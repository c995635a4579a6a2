# An account forgot the patients of a restore gap

Found by a model tester. Patients who were enrolled again after a restore started at zero in a strict account, and their old entries were `missing` for good.

**Cause.** The account knew patients only by index.

**Fix.** `ResolveTokens` records a digest of each token in the account. When a token resolves to another index, its spend moves there, and the old entry is retired.

**Cost.** About 12 bytes of disk for each patient, and a second copy of the account in the memory of an agent. A token is followed only if it
was resolved by this release before the restore.

**Test.** `TestSpendFollowsATokenToItsNewIndex`.
