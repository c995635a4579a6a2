# A merged person's ceiling was that of the kept policy

Found by a model tester. After a merge of a token with epsilon 3 into one with epsilon 8, one transaction spent 95% of the person's allowance,
although both ceilings were 0.25. The allowance itself held.

**Cause.** A ceiling acts by zeroing a policy's cost, and a shard read only the cost of the kept token's policy.

**Fix.** The merge's last step names the duplicates' policies. The shard denies the kept token whenever one of them has no cost, which is
exactly when that duplicate would have been denied, for a transaction and for a study alike.

**Cost.** One patient set for each such policy on a shard. A merge of version 2 gets the rule [at the upgrade](second-version-merge-keeps-laxer-ceiling.md).

**Test.** `TestMergedPersonKeepsTheStricterCeiling` and `TestKeptTokenIsDeniedWithoutACostUnderItsDuplicatesPolicy`.
