# Without `account_directory`, a revocation rolled back with the data directory

A model tester's lead, reproduced by a test. Every configuration that version 2's `agent init` wrote lacks that key.

**Cause.** The account, and so the revocation's marker, was then inside the data directory.

**Fix.** In that case a second marker goes into the configuration file's directory or, if that is inside too or read-only, into the data
directory's parent. Both follow from the configuration alone, so the agent and whoever revokes agree, as they would not on a home directory.
The account stays where it is, with its spend.

**Cost.** If neither is writable, `agent revoke` takes effect but exits with 1, and names `account_directory`.

**Tests.** `TestRevocationSurvivesRollbackWithoutAccountDirectory` and `TestRevocationUsesFirstWritableDirectoryOutsideDataDirectory`.
