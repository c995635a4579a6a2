# After a failed `archive remove --lost`, a restore lost withdrawals

- **Found by:** a model tester.
- **How it showed:** The command failed on a full location. The ledger kept writing the location that was to be removed, and a restore ignored it, with exit code 0.
- **Cause:** The record without that location was written before the commit, and a restore follows the highest version.
- **Fix:** A record is a copy of committed settings, and that of a pending change still lists the lost location. The leader supersedes an uncommitted record that version 4 has left. [The design](../location-changes.md) has the rejected options and the cost.
- **Test:** `TestChangeSurvivesEachFaultAtEachStorageCall`, `TestUncommittedRecordOfVersionFourIsSuperseded`, and `DEFECT_CHANGE_RECORD_OMITS_LISTED` in `spec/archive.pml`.
