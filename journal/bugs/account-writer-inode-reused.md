# After two deletions of its lock file, a suspended agent erased another's spend

Found by a model tester.

- **How it showed:** `.writer` was deleted, and again while an agent was suspended in the snapshot that follows. When it resumed, the account lost
  11 rounds that another agent had recorded.
- **Cause:** The third file had the inode number of the first, which `.lock` still stored. So the other agent saw no preemption to complete.
- **Fix:** The stored number is cleared before that snapshot, and again by a holder that stores its own after it has lost the lock.
- **Test:** `TestReusedInodeDoesNotHideAnIncompletePreemption`.
