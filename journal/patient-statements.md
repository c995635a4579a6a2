# Patient statements

## Problem

A patient may ask which studies spent their allowance. The ledger kept one balance for each patient, and discarded a round's
charged set once it was settled. At 150 studies, 14M patients and 5 rounds a second, any record by study and patient competes
with the main job, whose whole budget is 0.5 CPU seconds a round.

## Options

The first four are estimates for one replica of the whole ledger. Only the last was built.

| Option | Cost | Exact? |
| --- | --- | --- |
| A counter in memory for each study and patient | 17 GB of memory, and 112 MB rewritten for each study at each checkpoint | Yes |
| Keep every round's charged set | 1.75 MB a round, 756 GB a day | Yes |
| One "ever charged" bitmap for each study | 262 MB | No: only which studies, and an upper bound |
| Bit-sliced round counts, with a carry-save adder on disk | About 3 bitmaps written a round, at most 8 GB | No: a round's cost depends on its dropouts |
| Append each round's set, and fold 32 rounds at a time into totals on disk | Below | Yes |

Exactness decided it: a statement whose lines do not add up to the committed spend is of little use to a privacy officer.
Direct transactions need no record at all, because they are what remains after prior spend and the studies.

## What it costs

`BenchmarkRound` in `internal/ledger/state/budget`: one shard of 3.5M patients, 750,000 in each round, 256 rounds, an in-memory store,
three runs on a machine at load average 22.

| | Without | With |
| --- | --- | --- |
| Reserve and settle | 10.4, 10.4, 10.4 ms | 15.6, 16.5, 16.6 ms |
| Stored for the study | 0 | 6.0 MB of recent charges, 7.1 MB of totals |
| One patient's statement | | 51 to 83 µs for each study |

With four shards on three replicas that is 62 to 74 ms of CPU a round, before Pebble's share. Scaled to 150 studies it is
8 GB of disk on each replica if cohorts are fixed, and about 24 GB once every study has charged every patient. It does not
grow after that, and it takes no memory.

[A later change](ledger-round-cost.md) halved that CPU time.

A study's first 31 rounds fold nothing, so a benchmark of a few minutes shows the cost of appending but not of folding.

Folding a whole study at once would stall the shard for 32 rounds' worth of work. Each block of 65,536 slots therefore folds
at a different round. Totals are stored in segments of 4,096 slots, so that a statement reads at most about 50 kB of them for
each study instead of 800 kB.

Rounds of cluster version 2 are stored as [deltas](patient-set-deltas.md) instead of whole sets.
