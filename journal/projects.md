# Projects, grants and the pool

A ceiling bounded one study. With permitted settings, one researcher's four studies spent 99.98% of 16,341 patients' allowance in 13 s, and
the next study measured 4.4% readmitted against a true 12.6%, without a warning. `journal/depleted-cohorts.md` has the second half of that.

## Where a grant lives

A project's studies are in different decision groups, so only the catalog can bound their sum. But no round may depend on the catalog. The
protocols were compared by reasoning; only the chosen one was built.

| Option | Why not |
| --- | --- |
| Charge the project in each round | The catalog is on every round's path, and a study can be starved halfway, having spent for nothing. |
| Put a project's studies in one decision group | The mapping from a study's name to its group is a durable format, and the pool still spans projects. |
| Create the study first, unable to run, and then grant it | No grant lacks a study. But a refusal must delete the study and free its name, and nodes cache a study's definition for good. |
| **Grant first, then create the study with a copy of the grant** | A crash between the two leaves a grant without a study, which must be closed. |

Closing solves that case and the ordinary one alike. `CloseGrant` asks the decision group for a promise that nothing more is charged under an
ID. If no study has the ID, the group stores a tombstone, and a delayed creation fails on it. So the timeout of 30 s only decides when to ask,
and safety needs no clock. The catalog keeps each returned ID, so a grant returns once. It derives a project's granted sum from the open grants
for every command, so no counter can drift.

The first plan had an outbox for each kind of step: start, return, adopt, raise. One loop that compares the two sides replaced all four. It
also repairs a restore, because both first steps wait for the archive: whatever a restore cuts, it leaves a state that a crash could leave.
With a part of the archive missing, the copy can be ahead of the catalog, and the loop then adopts it, as it does for studies of version 3.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The unit of a grant | One share. Policies have different orders, so one study costs a different share of each. | Units by policy, all or nothing. Zero under a policy whose limit admits no round, or one strict policy would block every project. |
| The size of a grant | The exact sum. Two processors can differ in a cost's last bits, and the last round would not fit. | The sum and 2⁻³² of it |
| A project's share in units | The float's exact value, as for a ceiling. Three studies of 0.1 then exceed 0.3 by a unit. | The decimal value, rounded up |
| What returns | The grant less the exact spend. A round's actual cost depends on its survivors, which a researcher could then read from the remainder. | The spend is rounded up to 5% of what its rounds reserved. A project loses at most that. |
| A queued study's state | A new value. Agents of version 3 do not know it. | Paused, with a reason. It gets no aggregator. |
| The audit log | A chain in the catalog, or a new field in a record. The verifier of version 3 would miss the first, and fail on the second. | The catalog numbers its changes, and the loop copies them to decision group 0 as JSON in a record's detail. |
| The floor | Deny a patient who has less than it. One transaction could then take a whole ceiling from the part that is kept. | Deny a patient who would have less afterwards. |

The first change reached the audit log before that group had its salt key, which made the record readable only to auditors. A script that
exports as a hospital found it.

A study that followed a stop at once was sometimes refused. The leader's loop had closed the earlier grant and not yet returned it, and the
refused call's own pass took that grant for one whose study was still being created. A pass now reads the study to tell the two apart.

At first a new study could be checked against a project that had not yet adopted its earlier studies; see
`bugs/projects-grant-before-adoption.md`. A node whose clock jumped ahead unlocked the pool early; see `bugs/pool-follows-one-clock.md`.

## The order of the queue

The queue is ordered by arrival time plus a factor times the time that the pool needs to unlock the study. That key never changes, so aging
needs no pass over the queue, and expected starts are a running sum. The first study blocks the others, or a large one would never find the
pool full enough.

A simulation of the queue alone had 600 arrivals, with shares from 1/1000 to 1/150 and 5% of 0.1, and 100 seeds. Studies that started:

| Factor | One allowance unlocks: least, mean | 1.05 allowances |
| --- | --- | --- |
| 0, first come first served | 54, 128 | 58, 134 |
| 10 | 319, 340 | 334, 356 |
| 100 | 361, 383 | 374, 397 |
| 300 | 418, 432 | 430, 443 |
| 1,000 | 424, 439 | 436, 451 |
| No aging | 425, 440 | 436, 451 |

The guess was that a factor near 10 would do, since it already holds back the 5% of large studies. It does not: the small ones alone ask for
1.7 allowances, so their own order matters. The factor is 365, which costs about 1% against no aging, and reads as "a year for each day". That
is weak aging. It matters only while demand exceeds the rate, when somebody must wait for good in any order.

## On real processes

`make allowance-test`, on a machine that other work shared. The studies arrive in 120 s, in which 1.05 allowances unlock. Each has three rounds
over 30 s, three agents, and 90% of 1,000 hot patients. Sixty researchers use their personal projects.

| Servers | Finished with 95% of their patients | Charged and then starved | Never charged | Most at once |
| --- | --- | --- | --- | --- |
| This design | 454 | 0 | 146, still queued | 118 |
| 54517a6 | 79 | 203 | 318 | 151 |

Each is one run with seed 1. Fewer than 150 run at once here because a quarter of the arrivals wait.

The fault test creates each study twice at once, with timeouts that end calls midway, kills ledger nodes, and restores from the archive. Its
checker replays the audit log with sums of its own, and compares them with the catalog and with the patients' balances.

Both runs passed, each with 17 kills and the restore:

| Seed | Studies | Rounds | Grants that never got a study | Refusals | Retries |
| --- | --- | --- | --- | --- | --- |
| 1 | 106 | 89 | 24 | 166 | 1,417 |
| 2 | 280 | 1,548 | 32 | 218 | 1,265 |
