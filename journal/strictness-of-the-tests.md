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
| Three tests of `test_processes.py` | CPU time | A fake clock counts none |
| The outage simulation | A quarter of its seeds stay at version 4, and another leaves it late | Both versions need seeds. It still catches 12 of its 17 seeded defects, and the replica tests the others. |
| `TestLargeModelIsReleasedAfterATakeover` | It has a quarter of the largest model, unless it gets `-parameters` | That takes minutes. The Adam case passed once at the limit. |
| The upgrade runs | Hospitals of version 3 | They take one earlier release. Version 4's two runs with such hospitals passed once on this ledger. |
| `TestClusterVersionAwaitsNoDrainedNodeThatIsDown` | One excuse may not suffice | Below version 4, nodes pass no excuse on |

## A second reader of the later fixes

| Test | What is lost |
| --- | --- |
| `checkNobodyIsUnrestated` and `TestOnlyPatientsOfTheFirstReleaseAwaitARestatement` | They wait for the migration, because merged persons are now denied during it. Only the wait of one minute bounds that denial. |
| The tests of `majorityClock`, which replace an expected failure | Nothing fails if a caller reads the node's own clock again. |

Two more were repaired: admission's tests of short stalls count refused rounds again, and the test of the advice on the heap runs before others advise it.

## A third reader

| Edit | Verdict |
| --- | --- |
| Admission's count of refused rounds | As strict as in version 4: any refusal counts, also one that a retry in the slot overcame |
| The order of `TestAdviceCoversTheHeapThatExistedBefore` | Stricter, and the other two tests are unchanged. It relies on the order of the file, so `-shuffle` or a second run in one process can hide a defect, but cannot fail it. |
| The helper that `TestRestatementAtEachStepOfAMergeGivesOneTotal` now shares | As strict: the same rows and orders |
| Acceptance: reads of audit heads | Repaired. They name an added group only from the start of `add-groups`. |
| Acceptance: the rows of the tables' patients are not recorded | They are new patients. The exit code of `patients reconcile` and the check of statistics cover them. |
| Acceptance: `MaxDeniedFraction(1)`, cluster version 5, a second approval, uploads of under 16 bits | As strict. The first is the library's earlier default, and the others are still exact comparisons. |
| Acceptance: the checks run concurrently | As strict. Each sorts only its own copies. |
| Acceptance: a restore is applied on every node before any starts | It follows the manual's procedure, and no longer covers `restore apply` while other nodes already run |
| Acceptance: a wait for the archive after each scenario | Stricter, because the wait can fail. But no fault now begins while a location is over 5 s behind. |

Two tests have back what they had lost. Both read CPU time, which is no exact count, but does not grow while a thread waits for a core.

| Test | Check | Measured with the race detector | Seeded defect, which passed before |
| --- | --- | --- | --- |
| `TestAdditionsToAnOpenRoundHaveNoDelay`, beside `TestDaemon` | Each hospital's additions to a real training and evaluation round take 0 s on a fake clock, and a median of at most 3.75 ms of CPU time | 0.01 to 0.07 ms | An evaluation's addition sleeps 0.5 s; only one session's additions spin for 20 ms |
| `TestLargeValuesReachEmptyReplica` | The CPU time of the fastest command is within the 10 s of a call, and that of the catch-up within the 60 s of a wait | 0.5 s and 1 s | A command of over 1 MiB spins for 11 s |

One busy loop of under 6 s in a single addition still passes.

## The last edits

| Test | A second reader's verdict |
| --- | --- |
| `TestOutageOfEveryLocationLosesNothing` | As strict. It requires the cause of the operator's error, and no longer of a hospital's. |
| The test of hung probes | Looser by design: it allows 100 in an hour instead of one, and adds the remount. |
| Acceptance, for a drained node | The check was wrong, and not the product. It now accepts either outcome for that node, which `TestDrainedNodeIsNoMemberOfARestore` covers. |
| The tests of a reopened transfer | Stricter, but a closed transfer may be answered again, because the receiver now detects that. |
