# A stop during a log's installation blocked groups while another node was down

Found by a model tester. After SIGTERM at a node's first `replica recovered`, up to 17 of 21 groups awaited the dead node at the next start.

**Cause.** A replica that was installing its recovered log announced nothing, and then started Raft. A follower that was receiving a snapshot announced nothing either.

**Fix.** Both announce their stop at once: the first as unrecovered, the second with its notice. An installation then finishes without starting Raft, so the incarnation
votes and acknowledges no more. Announcing after the installation would have depended on the disk's latency.

**Test.** `TestStopDuringInstallationLeavesReplicaUnrecovered` and `TestStopDuringSnapshotTransferLeavesNotice`.
`TestReplicationIsSafeAndLiveUnderCleanStops` passed seeds 1 to 6,000.
