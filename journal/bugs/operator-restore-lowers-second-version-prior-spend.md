# A restore lowered a merged person's prior spend of version 2

Found by a model tester. The person had 3 before the loss, and 2 after the restore of a backup of version 2.

**Cause.** Version 2 added a value for a merged token to those of its duplicates. The restore replayed it by the rule of version 3, as the
hospital's total for the person.

**Fix.** With a backup that precedes version 3, each value is replayed as that of its token alone. The first fix did so only for receipts in the format of
version 2. A second model tester showed that upgraded nodes and callers write the new format while version 2 still applies their calls.

**Cost.** Only [a response](restore-understates-second-version-merge.md) shows that version 3 applied a call. So if a hospital's new total for a merged
person has none in any receipt, the restore adds it to the other tokens' values, and may overstate the spend.

**Test.** `TestReplayAddsASeparateValueToAMergeOfSecondVersion` and `TestEveryValueAfterABackupOfSecondVersionIsSeparate`.
