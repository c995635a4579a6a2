# A suspended agent made those that share its account hang

Found by a model tester. The other agent logged nothing, and ignored SIGTERM.

**Cause.** `flock` had no timeout.

**Fix.** The wait ends after 20 s, or at shutdown, with an error that names the lock file. So does the wait for the lock of the approvals.

**Cost.** The other agents still miss rounds until the holder resumes or ends, because a live lock cannot be broken safely: an agent of
version 2 that resumes would write at its earlier offset, or rename its snapshot over the file, and so erase the others' spend.

**Test.** `TestWaitForLockEnds`. `TestSuspendedLockHolderBlocksOtherAgents` is expected to fail.
