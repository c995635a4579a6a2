# A copy of an agent directory revived a revoked approval

Found by a model tester. After the directory was restored from a copy, the agent trained in a revoked study, and past its approved rounds in another.

**Cause.** The agent trusted any well-formed record.

**Fix.** A record has the inode number and birth time of its own file, which every change replaces. One that does not match is suspended until
`agent approve` is repeated.

**Cost.** Approvals have format version 2. Moving a data directory to another file system suspends them. A block-level snapshot, or a copy
from before the upgrade, is not detected.

**Test.** `TestCopiedApprovalIsSuspendedUntilApprovedAgain`.
