# Which loosened tests are strict again

A model that wrote none of these tests reread each one that had been found looser, or that had no second reader.
[An earlier entry](bugs/replication-tests-under-load.md) has those of replication and clean stops, and [another](bugs/checker-excused-missing-evidence.md) the benchmark's checker.

## As strict, or stricter

The test fails for each seeded defect. Those marked * passed before the change.

| Test | Change | Seeded defect |
| --- | --- | --- |
| `TestLongStallIsChargedOnlyIfUnsampledPatientsAreSkipped` | Only a dropout's deadline is moved | Charged failures go uncounted, so patients pay for 20 rounds of noise* |
| `TestOnlyTheDefaultTrainingTimeGrowsAfterLateness` | `TestDropoutCountsOnceInEachUploadTimeout` has four rounds for it | An uncounted dropout renews the exemption, so the agent never leaves*; the time grows in one step |
| `TestKeptTokenAwaitsItsDuplicatesRestatement` | Has `--hospital` too | One hospital's confirmation frees another's duplicate* |
| `TestRetriesAfterTheWindowFindTheCommit` | None: it only waits for more records | A dropped key opens again |
| `TestCreationOfAPolicyIsAudited` | It supplies the caller itself, so `TestCreatedPolicyReachesTheAuditLog` calls the API | The service sets no caller |
| `TestSpendAndQueueMatchTheLedger` | Ends the studies | A project's spend is always 0* |
| `TestLongPollsLeaveRoomForOtherCalls` | Admits exactly 8 calls, 5 of them without a retry | A poll takes one call's memory* |
| `TestNodeWindowGrowsWithItsBacklog` | 44% must start early, of 46% in theory | The window is a quarter smaller* |
| `FuzzParseDocument` | Restates `description` and `data` | A listed text is truncated* |
| `TestSessionAnswersLockstepRequestsWithoutDelay` | None. It has no open round, so a delay in an addition is left to `TestDaemon`. | The daemon sleeps while its socket is empty |
| `TestDaemon` | The training time is 6 s, and the fastest of four batches must take a quarter of 1.5 s. It passes with a stall of 3 s in every round. | Each addition spins for 5 ms |
| Two defects that only unit tests catch | None | Both |
| `TestSealedHistorySurvivesKillsDamageAndRestores` | None: it equals that of version 4 | |
| The upgrade runs | Have models of 4,096 and 10,000 parameters again | |
| Four tests of migrations that expect a wrong total | Their names say that a correction ends it, and expected failures have the true total | |

## Still looser

| Test | What is lost | Why |
| --- | --- | --- |
| `TestDiskOrBackupRevealsARecentOlderCopy` | A backup taken within a second of the call | A mark follows its write. It is a known issue. |
| `TestDaemon` | Nothing, but a stall of over 5 s still fails it | That ends the aggregator's lease, and real processes share no fake clock |
| `TestStatusAndReadinessComeFromTheSideWithAQuorum` | The bound of 2 s. Each case now has its exact time, from 2.5 to 5.5 s. | `status` asks the other side of a partition |
| `test_training.py`, and the client's tests of training and evaluation | An aborted attempt or a slower round passes. Python checks that no aborted attempt is charged, and that only lateness makes a trainer drop out. | A stall of the machine causes the same |
| Three tests of `test_processes.py`; `TestLargeValuesReachEmptyReplica` | CPU time | A fake clock counts none |
| The outage simulation | A quarter of its seeds stay at version 4, and another leaves it late | Both versions need seeds. It still catches 12 of its 17 seeded defects, and the replica tests the others. |
| `TestLargeModelIsReleasedAfterATakeover` | It has a quarter of the largest model, unless it gets `-parameters` | That takes minutes. The Adam case passed once at the limit. |
| The upgrade runs | Hospitals of version 3 | They take one earlier release. Version 4's two runs with such hospitals passed once on this ledger. |
| `TestClusterVersionAwaitsNoDrainedNodeThatIsDown` | One excuse may not suffice | Below version 4, nodes pass no excuse on |
| Acceptance | Half of the reads of audit heads, before `add-groups` | They name a missing group. No fix was tried. |

## A second reader of the later fixes

| Test | What is lost |
| --- | --- |
| `checkNobodyIsUnrestated` and `TestOnlyPatientsOfTheFirstReleaseAwaitARestatement` | They wait for the migration, because merged persons are now denied during it. Only the wait of one minute bounds that denial. |
| `TestDaemon` | A delay of under 6 s in only some sessions, or in the evaluation round |
| The tests of `majorityClock`, which replace an expected failure | Nothing fails if a caller reads the node's own clock again. |

Two more were repaired: admission's tests of short stalls count refused rounds again, and the test of the advice on the heap runs before others advise it.
