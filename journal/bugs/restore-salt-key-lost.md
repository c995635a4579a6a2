# A restore replaced a salt key

Found by a model tester. A repeated commit was a conflict, and hospitals lost the gap's audit records.

**Cause.** A decision group drew its key at its first use, which could follow the backup.

**Fix.** A node sets the key before it exports the group.

**Cost.** With a backup of the previous release that lacks the key, the records stay readable, but a repeated commit is still a conflict.

With such a backup, the record of a redacted transaction key has only a digest under the lost key. The restore therefore takes the key itself from the
[node's receipts](known-restore-loses-api-calls.md), and ends it again under the new one.

**Test.** `TestRestoreKeepsSaltKeyAndLoweredCeiling` and `TestRedactedKeyOutlivesABackupWithoutASaltKey`.
