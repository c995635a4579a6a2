# Verifying a rehearsal replaced production's audit checkpoint

- **Found by:** A model tester.
- **How it showed:** The next `audit verify` of the intact production log reported it as rewritten.
- **Cause:** The checkpoint is named by deployment and role, which a rehearsal shares.
- **Fix:** A rehearsal neither reads nor writes it, and the result says that the log is not production's.
- **Rejected:** Naming checkpoints by ledger ID, which lets a rewritten ledger escape the comparison unnoticed.
- **Cost:** One status call for each verification.
- **Tests:** `TestRehearsalWritesNoBackupAndNoAuditCheckpoint`
