# A repeated restore did not notice that the original nodes ran

Found by a model tester, as a regression of [the fix for a second restore](bug-second-restore-awaits-left-out-node.md). The original nodes returned after a
restore had been applied at new addresses. A second `restore prepare` succeeded, and two ledgers then charged one patient.

**Cause.** `prepare` replaced the source's nodes by the first restore's before it probed them.

**Fix.** It also probes the nodes that each restore since the last backup has replaced, one cluster at a time, because the number of paused nodes that is
harmless depends on the cluster's size.

**Test.** `TestRepeatedPrepareProbesTheOriginalNodes`.
