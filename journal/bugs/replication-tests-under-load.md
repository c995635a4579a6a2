# Four tests of `internal/replication` failed now and then under load

- **Found by:** CI, on a host with much steal time. Its logs were not kept. [An earlier entry](../race-detector-stalls.md) has the stalls of the race detector.
- **What did not reproduce them:** With the race detector, each passed 20 runs on the loaded machine, 40 on an eighth of one core, and 12 to 47 with 32 threads beside busy loops on two cores.
- **What did:** Pausing one node's loop, log, link or state machine at a time, at random, for up to 3 s.

| Test | Cause | Change |
| --- | --- | --- |
| `TestConcurrentCommandsShareEntries` | It failed 3 of 703 runs with pauses. It read the first term from a node that had just handed over, so every proposal failed although "the term had not ended". By reading, its count of entries also depended on how fast 500 goroutines started. | It requires one status that shows both the leader and the term, and posts the commands from one goroutine. 462 of 462 runs passed. `TestCommandsBehindAFullPipelineShareOneEntry` checks the exact count without a clock. |
| `TestBarrierLetsRecoveryFinishWithoutDeadPeer` | It passed 127 runs with pauses. With a delay of 33 s and syncs of 0.9 s, the dead node was recorded as absent, and that ended the recovery before the barrier did. | It runs at cluster version 3, where only the barrier can. |
| `TestLargeValuesReachEmptyReplica` | Not reproduced, in 254 runs with pauses | None |
| `TestEveryReplicaKeepsTheEntriesAfterTheArchiveMarkWithinABound` | Not reproduced, in 145 runs with pauses | None |

No fault of the product showed. The last two depend on the clock only through their timeouts of 10 s for a call and 60 s for a wait.
