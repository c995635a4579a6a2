# An agent exited at its descriptor limit

Found by a model tester. With a limit of 1,024, 1,100 connections ended the agent and every session.

**Cause.** Every error of `Accept` was fatal.

**Fix.** The agent retries the transient errors, and gives sessions at most half of its descriptors.

**Cost.** Below a limit of 4,096, fewer than 2,048 sessions run at once.

**Tests.** `TestDaemonOutlastsTheDescriptorLimit`.
