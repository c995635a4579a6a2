# Why the tests stalled on a busy host

`internal/replication` takes about 70 s with the race detector. On a host with 40% steal time or more, it took six minutes or longer, and tests timed out there and in `internal/ledger`.

We first blamed the tests' retries, and changed two of them. The stall came back. Then we profiled the test process for 3 s while it stalled:

| Share of the samples | In |
| --- | --- |
| 90% | Page faults |
| 85% | Of those, a first write to a page that had only been read (`do_wp_page`) |
| 81% | Waiting for the other CPUs to flush their TLBs (`smp_call_function_many_cond`) |

The process had used 139 s of user time and 1,066 s of system time. Each such fault interrupts the CPUs that run the process, and waits for all of them, also for one that the host has descheduled.

## The cause

To clear the shadow memory of an allocation above 64 KiB, the detector maps it again. The next access reads the shadow, which maps the zero page, and then writes it, which replaces that page and flushes the TLBs.
Below the option `clear_shadow_mmap_threshold`, it overwrites the shadow instead. It detects the same races.

These are single runs of `TestLargeValuesReachEmptyReplica` under `perf stat`, on a loaded machine with 32 vCPUs and little steal time:

| Setting | TLB flushes | CPU s |
| --- | --- | --- |
| None, in two runs | 701,000 and 723,000 | 12.0 and 13.7 |
| `GOMAXPROCS=4` | 689,000 | 14.2 |
| A threshold of 1 TiB | 5,900 | 5.5 |
| **A threshold of 24 MiB** | 5,600 | 5.5 |

`TestReleasedStepIsCheckedAndReadsAsAWholeFile` fell from 180,000 flushes to 16,000.

Fewer threads do not remove the flushes. A threshold of 32 MiB or more commits the shadow of the blocks that a ledger node reserves for huge pages: its peak rose from 0.6 to 6 GB, and two memory tests failed.
Running the tests of large values without the detector would have lost their race checks.

## The schedule

Most cluster tests wait for timers, and the CPU is taken by bursts: a collection or a simulation on all 32 CPUs. So `make test` gives each process at most six threads, and starts the slowest packages first.
CI runs the Go packages, the Python tests and everything else as three jobs. Before, the Python tests waited for the linters and the simulation, and four Go steps waited for all packages.

CI then passed in 11 min 22 s, on 32 vCPUs that other work shared. An earlier run at a load average of 100 to 200 took 18 min, and two tests failed. Neither run had much steal time.
The last run before these changes took 27 min, on a host with 40% steal time, so the two are not comparable.

## Tests that depended on speed

We ran every package while a supervisor stopped each process for about 40% of the time, on a machine with a load average near 100, and repeated the tests that had failed on the busy host.

| Test | Cause | Change |
| --- | --- | --- |
| `TestSealedHistorySurvivesKillsDamageAndRestores` | It allowed 60 s for a repair, but a scrub pauses for 10 times its duration. With pauses, the repair took 18 to 44 s before the threshold and 16 to 26 s with it. The failure itself was not reproduced. | That wait allows 5 minutes. |
| `TestPolicyWithoutCeilingLimitsOnlyNewStudies` | By reading: its directory was removed during a background write. | It flushes. |
| `TestTrainingResults/evaluation_sum` | By reading: it needs all six clients, and gave them 3 s to join and 1 s to train. | 30 s and 5 s |
| `TestConcurrentCommandsShareEntries` | By reading: an election fails the pending commands. | It measures again only if the term has changed. |
| `TestLedgerOutgrowsTheDamageOfEveryObject` | It accepted a snapshot that had begun before the damage. | It requires a later one. |
| `TestAdmittedRoundsAreOnTimeWithHalfOfTheRequiredDiskRate` | Calls of one simulated instant ran in the scheduler's order, and 6 of 340 runs failed. | They run in order of study. |
| `TestMajorityResumesAfterCleanRestartsWhileANodeIsDown` | It failed once at a load average of 170. One possible cause, by reading: a clean stop waits 1 s for its witnesses and its disk, and otherwise counts as a crash. Another is an uncommitted record of an absence, which this change does not address. | In this and two similar tests the stop waits up to 31 s. A real node still waits 1 s. |
| `TestSessionSendsNoErrorDuringShutdown` | It wrote an empty payload to a pipe that was closing, in 59 of 3,000 runs. | One write |
| `TestPrefetchesAreSpreadOverTime` | The race detector crashed in 3 of about 2,600 runs, with or without the threshold. Expired timers of one `synctest` bubble share its context. | One thread |

The last two were found by repeating every short test 8 to 200 times. Three tests of `internal/replication` and two of `internal/ledger` that had failed are unchanged. They passed on a tenth of a CPU and with pauses of seconds, so we attribute their failures to the flushes, without proof.
