# Simulating the ledger

## Problem

The replication simulation ran a toy key-value machine. The escrow property test ran the real state machines, but without
Raft, leases or rounds. The Spin model runs no code. Nothing combined a recovery from an old disk with a half-delivered
settlement and a takeover, and a fault run on real processes tries only a few schedules a minute.

## Options

| Option | Verdict |
| --- | --- |
| Run the real coordinator, duties and aggregator on a fake clock | Not built. They block on goroutines and sockets, whose order no seed fixes, so a failure would not replay. |
| Rewrite those as callback state machines in the product | Not built. It would make the serving path harder to read for the sake of a test. |
| Drive the real state machines from callbacks that share the coordinator's pure steps | Chosen. The Reserve and Admit commands, the hold queries and the budget summary are the product's functions. The order of calls is the workload's own, and looser than the product's: it admits any subset of shards, and lets two coordinators race. |

The price is that a defect in the product's order of calls is invisible here. The cluster tests and fault workloads cover that.

## The account

Checking only "spend is at most the allowance" would pass a shard that drops a hold, until the freed allowance happens to be
spent twice. So the account predicts exact values: who each Reserve admits, every balance after every shard command, and the
logical time of each expiry. It takes a charge from the Commit command, never from the decision that the group queues. It
learns aborts of attempts by asking the group, so it would not notice a needless abort, except as a lack of progress.

Each shard has at most 8 patients, and one policy allows about five charges, so exhaustion and contention are common: 200
seeds made 30,853 charges and 26,934 denials for lack of room.

## Results

A seed takes about 0.38 s of CPU, for about 1,200 committed commands. The first run, of seeds 1 to 5,000, passed with
about 6 million commands. A later run of 100,000 found a fault in [recovery](replica-recovery.md#two-faults-that-later-seeds-found).

Seed 4395 at first never ended, and had reached 4.6 GB when it was stopped. The cause was the fault injector: its only fault
kind was the clock jump, which makes a recovering replica repeat its requests, and faults are aimed at such requests. Each jump
drew more than one further jump. Aimed faults are now limited to 1,000 a run, and a run fails after 20 million events. Only
seeds 1 to 150 and 4351 to 4400 were run again after that change.

The simulation found no defect in the product. That alone proves little, which is why the
seeded defects of `internal/verify/mutation` exist. [Testing](../docs/contributor/testing.md#seeded-defects) lists which check reports each.

Rare paths in those 200 seeds: 69 lease expiries, 17 rounds released by a successor, 14 failed rounds, 3,925 late reserves
refused. No command referred to an expired blob. That path, and blobs of several chunks, have only their own tests.

Defects are text replacements applied through a build overlay. Patch files break on any nearby edit, and hooks would ship in
the product. One defect once allocated 65 GB in a loop, hence the limits on each run. Reaching a limit counts as a failure of
the run, because a hang is not a report.

A later full run left four defects unreported: 99 seeds did not expose an early rise of the archive's share, a restore that ignores the
earlier snapshot or a value freed during a read, and reads had gained a second guard against absent voters, which hid the removal of the first.
Each is now reported by a deterministic unit test (for the last, that a leader steps down if only an absent voter answers), because a
change to the product can change which schedules a fixed range of seeds draws.

## The leader's work and versions

The simulation first had its own copy of a leader's clock and deliveries, which lacked the clock's correction for the log's delay. Both are now
types without I/O, `ClockReading` and `Deliveries` in `internal/ledger/settlement`; only the goroutines and timers differ. Each group also has
the version wrapper, and enters version 2 by a command. 5,000 seeds of each workload found nothing new.
