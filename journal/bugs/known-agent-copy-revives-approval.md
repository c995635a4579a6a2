# A copy of an agent directory revived a revoked approval

Found by a model tester. After the directory was restored from a copy, the agent trained in a revoked study, and past its approved rounds in another.

**Cause.** The agent trusted any well-formed record.

**Fix.** A record has the inode number and birth time of its own file, which every change replaces. One that does not match is suspended until
`agent approve` is repeated. A block-level snapshot and a copy from before the upgrade pass that test, so a revocation and the count of used rounds
are also files in the account's directory.

**Cost.** Approvals have format version 2. Moving a data directory to another file system suspends them. Each round has one more synced write.

**Open.** A snapshot of both directories restores every byte that the agent has, so only a record on another machine could show it. The ledger
has no record of approvals.

**Tests.** `TestCopiedApprovalIsSuspendedUntilApprovedAgain`, `TestSnapshotOrFirstVersionCopyRevivesNoApproval` and
`TestSnapshotOfTheDataDirectoryRestoresNoUsedRound`.
A snapshot of both is a [stated limit](../leads-of-version-3.md#limits-that-no-design-removes).
`TestSnapshotOfBothDirectoriesRevivesNoApproval` is the expected failure.
