# A restore replaced a salt key

Found by a model tester. A repeated commit was a conflict, and hospitals lost the gap's audit records.

**Cause.** A decision group drew its key at its first use, which could follow the backup.

**Fix.** A node sets the key before it exports the group.

**Cost.** With a backup of the previous release that lacks the key, the records stay readable, but a repeated commit is still a conflict.

**Test.** `TestRestoreKeepsSaltKeyAndLoweredCeiling`.

**Open.** With such a backup, a redacted transaction key of the gap can be charged again, which overstates spend. Its record has only a digest
under the lost key. A value in the log that confirms a transaction key would also confirm a patient's token, and refusing every key of that
form would stop a hospital that uses hashes as keys. `TestRedactedKeyOutlivesABackupWithoutASaltKey` is expected to fail.
