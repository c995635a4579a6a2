# What grew during the soak

## Problem

`soak.json --soak` failed both limits: from the middle third of its 900 s to the last, memory rose by 128 MB and disk use by 161 MB.
The limit is 3% of each, plus 49 MB of permanent records on disk. Heap profiles every 30 s, each file's size and the sizes by key prefix
showed no leak. Several bounded things took over ten minutes to reach their bounds.

| What grew | Evidence | Change |
| --- | --- | --- |
| Pebble's block cache | 22 of its 23 MB on a node had been read by the comparison of replicas, which visits the whole history in turn | Its capacity starts at 16 MiB, and grows only by what lookups miss |
| Pebble's memtables | They double from 256 KiB at each flush, and flushes have been rare since the Raft log left Pebble | 4 to 6 MiB instead of 16 to 24 |
| The value store's cache | Second folds, from 576 s on, cached the totals that they replaced: 4 MB a node | A fold scans its block's totals, and scans are not cached |
| `values.dat` | 600 to 732 MB on three nodes after 240 s. We suspected three causes, below. | |
| Pebble's recycled logs | 18 to 47 MB; each keeps its largest size | They are replaced instead |
| Pebble's tables | About 330 bytes for each transaction, for good; the check allows 256 | The fastest compression: 196 to 145 MB at the end |

For `values.dat` we first blamed the log's retention, which varied by a factor of two between checkpoints, and short gaps that a checkpoint's
megabyte runs could not reuse. A sliding window and first-fit allocation made the file about 100 MB smaller, **and it grew as fast as before**.
The growth was real state: the statement totals, 30 MB a node, appear only between a study's rounds 64 and 192. A shard of at most four
blocks now folds every 64 rounds from the first. **Larger shards keep the long interval, so their disks still [grow until round 192](sealed-history.md#the-soak-again).**

## Runs

Each ran once, alone on an 8-core virtual machine. The changes in a row were measured only together.

| Build | Memory, middle to last third | Disk | Verdict |
| --- | --- | --- | --- |
| 2428b30, with profiling | 2,249 to 2,377 MB (5.7%) | +161 MB | Failed both |
| Cache, memtables, window, gaps | 2,172 to 2,230 (2.6%) | +144 MB | Failed on disk |
| The same, with profiling | 2,207 to 2,286 (3.6%) | +147 MB | Failed both |
| Also compression, no recycling, and no ballast | 1,670 to 1,735 (3.9%) | +94 MB | Failed on memory |
| Also both changes to folds | 1,623 to 1,621 (-0.1%) | +60 MB | Passed |
| The same | 1,692 to 1,728 (2.2%) | +55 MB | Passed |

Resident memory now moves by about 4% either way with the shards' checkpoints, so the margin to 3% is small.
Disk writes of `faults_groups.json` went from 7.9 to 8.1 GB, in one run each.

## Version 3

On a 32-core machine with other work, 8f6fe661 **failed the disk criterion**: 1,073, 2,192 and 2,402 MiB by thirds. We then ran 791f59cc beside
7ade453, once each, and read every file's size each 10 s. **Both failed it**, and met all other criteria. 7ade453 has the code of db60594, which had passed on a machine of its own.

| Mean MiB on three nodes, middle and last third | 7ade453 | 791f59cc |
| --- | --- | --- |
| `*.raftlog` | 1,472, 1,584 | 1,511, 1,608 |
| `values.dat` | 634, 641 | 628, 646 |
| Pebble's tables and blob files | 71, 121 | 72, 118 |
| Pebble's logs | 29, 26 | 21, 27 |
| The benchmark's total | 2,204, 2,371 | 2,237, 2,400 |
| Its limit for the last third | 2,318 | 2,351 |

The excess is the Raft log's warm-up. A quiet group's window is 64 of the node's segments of 8 MiB (`trimDiskLog`). The files grew linearly for 410 to 450 s,
and then stayed at 66 or 67 a node, but the criterion allows 300 s of warm-up. `values.dat` was constant by then too. After that only Pebble's tables and blob files
grew, at the same rate in both builds, and close to the 47 MiB a third that the criterion allows for permanent outcomes.

The run that passed had 1.41 GB in its first third, against 1.06 here, and nearly the same total at the end, so its log probably filled sooner.
Each write is padded to 4 KiB, and a busy node batches more entries in one. We did not test that explanation. The workload, the limits and the window are unchanged.

## Not chosen

- **A small fixed cache.** A large ledger's bloom filters would not fit, and each lookup of a transaction's key would read one from a file.
- **Scans that bypass the cache.** Pebble 2.1 offers that only to compactions and external iterators.
- **A capacity in proportion to the tables.** The cache's shard count follows the cores, and a filter must fit in one shard.
- **Truncating `values.dat`.** One long-lived value at its end prevents it. The file still never shrinks.
