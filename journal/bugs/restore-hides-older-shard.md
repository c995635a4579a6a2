# A restore took a shard from an older backup, and printed the newest time

- **Found by:** A model tester.
- **How it showed:** With one damaged chunk and bounds that were true from the newest backup, 8 of 20 patients lost a withdrawal and a charge.
- **Cause:** The replay discarded the damage of a snapshot that it passed over. With bounds, `prepare` discarded what was missing, and printed the latest group's time.
- **Fix:** `prepare` refuses to end a group before any backup, until `--damaged-backup` names that backup. The report has each group's end, what is missing and what is damaged. If anything is missing, its headline is the earliest end.
- **Rejected:** Only reporting it, because the bounds were stated before the report. Restoring all groups from the older backup, which loses more.
- **Tests:** `TestDamagedNewestBackupIsNotPassedOverSilently`
