# A surviving node's disk revealed an older copy of the archive only once the node was stopped

- **Found by:** a model tester, who tried [the comparison with a disk's marks](recent-older-copy-of-the-archive.md).
- **How it showed:** Two of three nodes were lost, the third still ran, and the only location was put back to an older copy. `backup verify` passed, and `restore prepare --fence-running-ledger` lost an acknowledged withdrawal. A stopped node's disk without `placement.cache` was ignored too.
- **Cause:** A running node was skipped, because its ledger would state the marks in its next segment. A node without a majority writes none. And only the cache named the disk's ledger.
- **Fix:** The directory is read whether or not its node runs, and before the archive's log, so a healthy ledger's marks are never past the end. A read that a concurrent write has spoiled is repeated. A directory with marks and without the cache counts as that of the archive's ledger, which can only cause a refusal.
- **Rejected:** Asking the node. One of version 4 has no such call, and the marks that a node has applied can be behind those in its log.
- **Cost:** `backup verify` with a running node's configuration reads that node's Raft log.
- **Limits:** Only the configured node's disk is read, and an unreadable part of it gets a warning, as for a stopped node.
- **Test:** `TestRunningNodeWithoutQuorumRevealsAnOlderCopy`.
