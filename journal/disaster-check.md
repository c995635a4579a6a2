# Checking the restore against the lost disks

## The problem

The archive's and the restore's own tests stop the ledger at points that their authors chose. The guarantees are about every moment: no
acknowledged call is lost, no spend is understated, the excess is bounded, and no version names two models. A model tester that had written neither part
built two checks: one on real processes, and one in the simulation.

## Where the truth comes from

| Option | Result |
| --- | --- |
| The clients' record alone | It does not know whether an unanswered commit took effect, or whom a round charged. Kept as a second lower bound. |
| Parsing the lost disks | It would share the storage code's mistakes, and depend on its format. |
| Starting the lost disks at other addresses, where every location refuses | Chosen. Reads work during an outage of the archive, so the public API gives the truth in about 1 s, and the copy cannot write to the archive. |

The aggregators are paused while the restored ledger is read, and then resume with the rounds that they have in memory.

## What "the holds then open" means

A restore sees the end of the archived log, not the instant of the loss. A hold that ended between the two is open to it, and is charged in full.
So the bound is the true spend, plus the share, plus the uncharged part of each hold whose outcome the restored ledger lacks. That part is the whole cost of a
released hold, and for a committed round the difference between its reserved and actual cost, here 15.6 against 11.1.

That rule alone would excuse a restore that lost every outcome. So the test also measures the age of the oldest acknowledged end that a restore
lacks, from the moment that the first node was killed or the archive cut off, and allows 3 s. It counts apart the persons whose bound needs those holds:
5% to 7% of them, and 12% when the ledger ran on without any location. **With only the holds open at the instant of the loss, the bound is
false for them.** No archive that lets a release be answered without a wait can meet that reading.

## Results on real processes

`make disaster-test`, seed 1, seven deployments at a time, on 32 shared cores with a load average of 45 to 145. Three nodes, four shards, three periodic studies with a
period of 2 s, and a snapshot every 2 s, so that snapshots and pruning coincide with the losses. Each deployment is restored five times in a row.

| Scenario | Losses | Wrong answers | Acknowledged imports, withdrawals, merges, stops | Persons compared; whose bound needs the tail | Oldest lost end |
| --- | --- | --- | --- | --- | --- |
| A directory | 50 | 0 | 880, 591, 250, 320 | 14,665; 773 | 0.29 s |
| S3 | 50 | 0 | 597, 383, 179, 255 | 14,082; 692 | 0.24 s |
| One of two locations down | 50 | 0 | 2,011, 1,390, 588, 785 | 18,488; 933 | 0.43 s |
| Both down | 50 | 0 | 689, 423, 203, 373 | 14,140; 1,738 | 0.39 s |
| An old majority | 50 | 0 | 827, 551, 260, 434 | 14,635; 766 | 0.17 s |

With one location down, 273 of 273 rounds were on time, with a median of 0.21 s. With both down, the last hold ended after 31.8 s; the longest timeout is 30 s.

**Seed 2 missed the rounds' times on an overloaded machine.** It ran ten deployments at a time, after the fixes of the snapshots, at a load average of up to 330.
The directory, both locations down and the old majority passed 50 losses each. But in 8 of the 10 deployments with one location down, a study released no round for two
minutes, and the run was stopped before that scenario and S3 had finished.

- Each time the directory was down, so the shared S3 server was the only location. A direct one-byte write to it took up to 1.7 s.
- The scenario with only S3, and no fault, stalled in the same minutes. Seven deployments resumed within the same 11 s.
- The aggregators logged "the attempt opened too late for its slot".

25 more losses of that scenario, at a load average of 110 to 190, gave no wrong answer, and 175 of 252 rounds on time, against 16 of 18 with both locations.
The S3 server's median rose from 9 ms to about 90 ms during that run, which the test now logs. So a round is on time only if the fastest working location is: it waits
for that location twice, and each wait is a write and a listing. A period of 2 s does not survive writes of about a second.

**A repetition of seed 2 missed the times too, and its machine was not quiet either.** It ran at 40938627, five deployments at a time. It began at a load average of 15. Three minutes later the
host took about 60% of the virtual machine's CPU time, and the load average reached 245. S3 had nearly finished by then, and the other scenario ran wholly in that period.

| Scenario | Losses | Wrong answers | Acknowledged imports, withdrawals, merges, stops | Persons compared; whose bound needs the tail | Oldest lost end | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| S3 | 50 | 0 | 757, 484, 217, 271 | 14,540; 577 | 0.75 s | Passed |
| One of two locations down | 50 | 0 | 1,291, 836, 405, 764 | 15,907; 1,394 | 1.03 s | **Failed on timing** |

With one location down, 314 of 756 rounds were on time, against 46 of 54 with both. No deployment stalled for two minutes. The S3 server's median was between 4 and 175 ms.
Overload explains late rounds with both locations, but this run does not show that it explains the difference, since the summary does not say which location was down in a late round.

**Once the host returned the CPU time, seed 2 passed.** These two runs followed at d55f908e, which also has later fixes, at a load average of 25 to 44. Each was run once.

| Scenario | Losses | Wrong answers | Acknowledged imports, withdrawals, merges, stops | Persons compared; whose bound needs the tail | Oldest lost end | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| A directory | 50 | 0 | 1,212, 831, 353, 324 | 15,600; 215 | 0.15 s | Passed |
| One of two locations down | 50 | 0 | 2,772, 1,932, 793, 818 | 20,094; 381 | 0.37 s | Passed |

With one location down, 264 of 264 rounds were on time, with a median of 0.11 s and at most 0.29 s. So the timing holds on a machine with spare CPU time, and failed in all three overloaded runs of this seed.

**After the archived models in parts and online growth, seed 1 passed all five scenarios** with 50 losses each, at 8858fab6, three deployments at a time and a load average of up to 165.
With one location down, 264 of 264 rounds were on time, in at most 1.86 s. With both down, the last hold ended after 35.7 s. The oldest lost end was 0.075 s.

That run could not see two bugs, because it pinned no version and repeated no key: [a lost pin](bugs/restore-loses-pin-or-shown-result.md) and [a key charged twice](bugs/restore-charges-key-twice.md). The test now does both.

With both fixes, the same run passed again: 1,902 pins were acknowledged and none was lost, and 128 keys that only a shard had archived were refused.
With one location down, 258 of 258 rounds were on time. With both down, the last hold ended after 31.2 s. The oldest lost end was 0.15 s.

## Results in the simulation

600 seeds had 1,076 restores. Another 400, with damaged objects and up to 6 s behind the fence, had 508, and 135 refusals of a damaged archive. After the fix below, none broke a guarantee.
A seed takes about 1 s of CPU time.

**Seed 71 found an overcharge.** A decision group discards a decision once the shard confirms it. The restore kept the discarded ones while it replayed the log, but not those
that the group's newest snapshot had already discarded. If the shard's archived log ended before the settlement, the hold was charged in full although the transaction read as
expired or aborted. The first 250 real losses never showed it.

| Option | Result |
| --- | --- |
| Confirm a settlement only once the shard has archived it | Complete, but the queues would grow during an outage, and settlement would depend on the archive. |
| Always start a decision group from its older snapshot | Doubles its replay. |
| Replay it again from the older snapshot, only if a shard's position is before the newer one's | Chosen. It ran in 43 of 1,076 simulated restores. |

In 3 of those 1,076, the log after the older snapshot lacked the decision too, and the hold was still charged in full. The check allows exactly that case, after
reading the archive itself.

## Seeded defects

21 defects, in the fence, the gate, the rules, the pruning and the restore. The simulation reports 17, the real processes 3, and a unit test of the gate 1.

**The balances alone missed four defects of the share,** such as a gate that forgets its costs at each write. An undercharge shows only if one patient has
most of a shard's unarchived cost, commits it, and has no other hold that the restore charges in full. The simulation now also sums the answered reservations that
the archive lacks, and compares that with the share that the restore has charged. That finds three of the four. The fourth, a new leader that ignores its
predecessor's costs, needs a node that leads twice within one outage, which 99 seeds do not draw.

## Wrong guesses

- I expected an acknowledged commit of a sampled transaction to survive. Only its reservation waits for the archive, which is enough, because the restore charges it in full.
- I expected no excess from a round that the lost ledger had committed. It reserves for the most dropouts, and commits less.
- I waited for a budget to stop being provisional. That of an interrupted merge stays so until the merge is repeated.

## Not covered

A directory that hangs, since that needs a file system of its own; a bucket that hangs is covered. NFS. The loss of one location together with the ledger. In the
simulation, the archiver's loop is a second copy of the product's, around the product's gates, writer, rules and objects.
