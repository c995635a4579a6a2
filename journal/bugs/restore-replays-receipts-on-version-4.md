# The restore of earlier backups accepted a shard of version 4

`TestRestoreAddsADuplicatesPriorSpendOfSecondVersion` was failing when it was deleted. At the commit before, it gives 5 units for the true 9: an undercount.

**Cause.** The test took its backup from a current cluster, so its shards had entries by then. The replay of receipts writes the format of version 3,
and is right only if the migration follows it. A backup without a reference to the archive selects that replay, and nothing checked the shards' version.
Version 3's `backup create` never writes that reference.

**Fix.** `restore prepare` refuses such a backup, and points to the archive.

**Test.** `TestPrepareRefusesABackupOfFourthVersionWithoutItsArchive`.

A real backup of version 2 is not affected: a random history with values for duplicates in its gap restored all 68 persons exactly.
