# A rehearsal's backup deleted production's, and blocked its restore

- **Found by:** A model tester.
- **How it showed:** `backup create --keep 1` with a rehearsal's configuration wrote to production's location. `restore prepare` then called that location unreachable.
- **Cause:** Only deployment IDs were compared. A restore would also have adopted and fenced another ledger that had reused a location's path.
- **Fix:** A location or repository belongs to the ledger of its records, or else of its newest backup. `create` refuses a rehearsal and another ledger's repository. Pruning and restores ignore the backups of other ledgers that are already there.
- **Cost:** `create` reads every index once more.
- **Tests:** `TestRehearsalWritesNoBackupAndNoAuditCheckpoint`, `TestBackupsOfAnotherLedgerAreNeitherAdoptedNorDeleted`, `TestDiscoveryAdoptsNoLocationOfAnotherLedger`
