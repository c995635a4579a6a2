# An unmount during `restore prepare` lost the end of the log

- **Found by:** A model tester.
- **How it showed:** The only location with the end of the log was unmounted after the fences. The restore exited with 0 without a withdrawal, and wrote below the mount point.
- **Cause:** An absent directory lists as empty, and the locations were checked only before the replay.
- **Fix:** A restore's store remembers the location's records and markers. It checks that they are still there between its two listings, after each miss, and around each write.
- **Rejected:** One check after the replay, because a mount can return before it.
- **Cost:** Two listings of the small control collection for each write.
- **Tests:** `TestFaultOfTheOnlyCompleteLocationLosesNoLog`, `TestOneStorageFaultLosesNothing`
