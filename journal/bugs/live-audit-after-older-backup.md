# After the restore of a backup from before `add-groups`, `audit verify --live` compared nothing

- **Found by:** A model tester.
- **How it showed:** It stopped at "the cluster has 2 decision groups, and the copy has 4". Once the groups were added again, it reported a rollback.
- **Cause:** Only a marker in a group's own log explained a difference, and a group that the backup lacks has none.
- **Fix:** A restore after the copy explains the groups beyond those that it has marked, and their records are listed as lost. A checkpoint accepts a group without any marker if group 0 has a new one.
- **Tests:** `TestCopyShowsAGroupThatARestoreLost`, `TestVerificationResumesFromACheckpoint`
