# A restore lowered a merged person's prior spend of version 2

Found by a model tester. The person had 3 before the loss, and 2 after the restore of a backup of version 2.

**Cause.** Version 2 added a value for a merged token to those of its duplicates. The restore replayed it by the rule of version 3, as the
hospital's total for the person.

**Fix.** A receipt of version 2, with a backup that precedes version 3, is replayed as a value of the kept token alone.

**Cost.** If an earlier command line stated a total after the upgrade and before the next backup, the restore overstates the spend.

**Test.** `TestReplayAddsASeparateValueToAMergeOfSecondVersion`.
