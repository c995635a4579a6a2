# An absence that could not commit barred the voter that restarted

- **Found by:** a model tester.
- **How it showed:** Two of five nodes were copying a log over a slow link. A third crashed and restarted 2 s later, and its groups had no leader until the copy ended, 65 s later. With three nodes
  and one frozen file system, the wait had no end. Version 3 resumed in 0.5 s.
- **Cause:** The leader proposed an absence once the other voters had answered a probe. A replica that is recovering or cannot sync answers too. The entry barred the voter as soon as it was in the log,
  and only that voter could have committed it.
- **Fix:** The leader first proposes an empty entry, and records the absence in the pass in which a majority of the remaining voters has stored it. A replica without a leader reports the voters that it
  does not count, also under an uncommitted entry, so that `status` can name the excuse.
- **Rejected:** Letting the barred voter acknowledge an uncommitted absence. It could commit later entries with the leader, which an old disk then hides from a recovery that omits it
  (`DEFECT_COUNTED_UNTIL_COMMIT`).
- **Cost:** An empty entry and one commit more before each absence. A voter that stalls within that one round trip still leaves the entry uncommitted. That is the known wait for a present voter
  that fails before a readmission.
- **Tests:** `TestReplicationResumesAfterACrashWhileDisksAreStalled` failed at seed 4 before the fix. `TestAbsenceAwaitsAnEntryThatTheOtherVotersHaveStored`, and `SCENARIO_STALL` of `spec/recovery.pml`.
  The seeded defects are `DEFECT_STALL_IS_IGNORED`, `absent_voter_recorded_without_commit` and `absent_voter_stores_entry_for_others`.
