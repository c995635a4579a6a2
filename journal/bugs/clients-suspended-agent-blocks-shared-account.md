# A suspended agent made those that share its account hang

Found by a model tester. The other agent logged nothing, and ignored SIGTERM.

**Cause.** `flock` had no timeout.

**Fix.** The wait ends at shutdown. After 10 s, a waiter preempts the holder: it replaces a second lock file, removes any temporary snapshot, and
rewrites the account. The former holder's writes then reach only an unlinked file, and its transaction fails. `account/writerlock.go` has the argument.
The wait for the lock of the approvals ends after 20 s.

**Cost.** Each transaction makes about ten more system calls. A compaction of over 10 s is repeated by a waiter, with a doubled timeout.

**Agents of version 2** are excluded by a shared lock on the first lock file. One that resumes would write at its earlier offset, or rename its snapshot
over the file, so it is never preempted: the wait for it ends after 20 s, with an error that names the file. Nor can it preempt another.

**Tests.** `TestSuspendedLockHolderIsPreemptedAndErasesNothing`, `TestIncompletePreemptionDoublesTheTimeout`, `TestFileLockExcludesSecondVersion` and `TestWaitForLockEnds`.
