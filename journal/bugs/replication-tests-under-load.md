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

## The first three run on a fake clock

Each change above had let a defect through, so they have their assertions of version 4 again, and run in a `testing/synctest` bubble over pipes. Starvation then causes no timeout and no election.

| Seeded defect | The loosened test | Now |
| --- | --- | --- |
| A leader hands over once when 100 commands are queued | Passed, by its retry | Fails |
| One entry for each command | Failed | Fails |
| A command of 2 MB waits 12 s | Passed | Fails |
| No barrier from version 4 on | Failed, by its timeout | Fails. The counter is asserted at the current version. |

Two things do not work in a bubble. A delayed sync holds the log's mutex, and a goroutine that waits for a mutex stops the clock, so the test of sharing delays messages instead.
And Pebble's writer of row blocks keeps channels in a global pool, which other tests would take out of the bubble, so each of these tests runs in its own process.

`TestDaemon` had likewise been given 12 s of training time instead of 1.5, for 400 requests in lockstep, and passed with 5 ms more for each request. It has 1.5 s again, and fails for that. It sends each session's requests in one write,
which removes the wake-ups between them. The training time still runs on the wall clock, because the test needs a real cluster.

The ledger's three tests of a clean stop add 30 s to its timeouts, and so no longer showed that the real ones suffice. `TestCleanStopEndsWithinTheLedgersTimeouts` shows that on the fake clock. It fails if either
timeout is cut below what the protocol needs, and if the announcement takes 2 s longer.

## A second reader's seeded defects

| Seeded defect | Version 4's test | Now |
| --- | --- | --- |
| A data race in `Propose`, or a loop that drops the 17th event of a pass | Fails | Passed while `synctest.Wait` ordered every command. `TestConcurrentCommandsShareEntries` now starts with a burst, and fails. |
| The loop panics during a log write of over 40 ms | Fails | Passes, because no sync is slow in a bubble. `TestGroupOfSlowReplicasElectsAndKeepsLeader` fails. |
| The daemon sleeps 5 ms whenever its socket is empty | Fails | `TestDaemon` passes, because its requests arrive in one write. |

A fake clock counts no CPU time, so `TestLargeValuesReachEmptyReplica` also passes if a large command spins for over 10 s. A stall of 2 s during the training time still fails `TestDaemon`.
