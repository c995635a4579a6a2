# Masked sums and models: in the log or in a blob store

## Problem

Each round makes two large values durable on a majority: the masked sum at the commit, and the model at the release. In the
Raft log they are written to the write-ahead log, to a table when the memtable is flushed, and again by a checkpoint, and they
queue ahead of small commands. A blob store would write each once, and leave only a hash in the log.

## The store

`experiments/blobstore.patch` builds the product with a blob store. Masked sums, unmasking records, prepared
packages, survivor lists, weights and optimizer state go to the store, and the command holds their SHA-256. It has every
advantage that we could find:

- The hashes are fields of the command, so a commit or a release is one quorum write and one proposal. The log needs two
  proposals in sequence: the chunks, then the command.
- A command's values share one request and one write on each node, and concurrent writes share one `fdatasync`.
- Each node has one file, and reuses the extents of deleted values. A value is written once, and there is no compaction.
- A read comes from the node's own file, is verified, and falls back to a peer.
- Every 5 s a node asks each decision group which hashes it refers to, and deletes the other values that are over 30 s old.

With three stores in one process on 2 cores, 162 simultaneous writes of the sizes in `uneven.json` took a median of 16 syncs
on a node (4 to 140, in 18 bursts). Sending the large requests over one HTTP/2 connection was no faster than HTTP/1.1.

## End to end

    make build variant VARIANT=blobstore
    bin/pomona-bench run workloads/ceiling.json
    bin/blobstore/pomona-bench run workloads/ceiling.json

These ran alternately on one machine. No run broke checks 1 to 7.

| Workload | Design | Ledger CPU, s | Disk writes, GB | Overhead p99, s | `direct_p99_ms` | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| `uneven.json`, machine A, 819c7bd | Log | 1,758, 1,725, 1,759 | 69, 60, 63 | 1.66, 0.92, 0.98 | 114, 120, 106 | 3 of 3 |
| | Blob store | 1,785, 1,692, 1,753 | 62, 64, 63 | 0.92, 0.98, 0.91 | 122, 87, 95 | 3 of 3 |
| 50 of the ceiling's studies, 45 s, 16 cores of a busy machine B, 8cdedd0 | Log | 176, 173, 161 | 6.9, 5.8, 6.5 | 1.04, 1.09, 0.73 | 227, 95, 88 | 1 of 3 |
| | Blob store | 170, 155, 156 | 6.2, 6.0, 5.9 | 0.97, 1.00, 1.23 | 84, 73, 80 | 1 of 3 |
| `ceiling.json`, machine B, 24179a7 | Blob store | 725 | 65 | 1.56 | 104 | No |

Every failed run was invalid for its lag. At the full ceiling the variant released all 900 rounds on time, at 2.31 service CPU s each, with a lag
of 3.1 s. [Performance](first-release-figures.md#training-rounds) has the log's runs.

Smaller copies ran once each for 90 s, on 2 cores of a busy machine, with 100,000 patients and 50 direct transactions a second.
The models kept their sizes. All four runs passed, and single runs do not resolve these differences.

| Copy of | Design | Service CPU | Disk writes | Overhead: p50, p99 | Direct transaction p99 |
| --- | --- | --- | --- | --- | --- |
| `ceiling.json`: 10 studies of 40 clients | Log | 103 s | 436 MiB | 0.25 s, 0.56 s | 71 ms |
| | Blob store | 102 s | 386 MiB | 0.24 s, 0.51 s | 79 ms |
| `uneven.json`: 13 studies of 10 to 20 clients | Log | 114 s | 485 MiB | 0.32 s, 1.26 s | 116 ms |
| | Blob store | 108 s | 456 MiB | 0.28 s, 0.88 s | 132 ms |

Larger copies were too much for those cores. With 23 uneven studies, both designs missed the admission and direct transaction
criteria (p99: 284 ms for the log; 427 and 936 ms for the blob store). With 30 ceiling studies the blob store missed the latter
(684 ms), and the log was not run. The checker found no violation in any run.

## An earlier store, in one process

The first store had a file for each value, and synced the file and its directory. Its benchmark replayed 60 s of a workload's
schedule against the real decision group and replication, with only the masked sum and the model in each round, and a small
command every 20 ms beside them. The three nodes shared one process and one disk, and all studies were in one group. The store
and the benchmark are in commit 62fdee5:

    GOEXPERIMENT=simd go test ./experiments/blobstore -bench . -benchtime 1x -workload ../../workloads/ceiling.json

Each run had its own 4-core virtual machine. CPU and disk are for all three nodes, and CPU includes the small commands.

| Workload | Design | CPU a round | Disk a round | Commit and release: p50, p99 | Small command p99 |
| --- | --- | --- | --- | --- | --- |
| `ceiling.json` | Log | 63, 67 ms | 6.4 MB | 12, 14 ms; 26, 34 ms | 5.9, 6.4 ms |
| | Blob store | 59, 73 ms | 2.6 MB | 16, 19 ms; 31, 35 ms | 5.0, 6.7 ms |
| `uneven.json` | Log | 17, 17 ms | 1.1 MB | 95, 102 ms; 454, 479 ms | 29, 34 ms |
| | Blob store | 16, 19 ms | 0.44 MB | 532, 721 ms; 748, 874 ms | 177, 286 ms |
| `ceiling_4mb.json` | Log | 401, 484 ms | 133 MB | 55, 95 ms; 1,362, 1,416 ms | 454, 496 ms |
| | Blob store | 151, 167 ms | 24 MB | 45, 53 ms; 80, 103 ms | 14, 19 ms |

These are two runs. On the third machine the log filled its 8 GiB disk at 4 MB, in an earlier series, and nothing more ran there.

That earlier series, of three runs, had made the blob store look better at the ceiling too: the log took 94 to 104 ms and 10 to
11 MB a round, with a p99 of 424 to 653 ms. The cause was not the log itself. Each ingested checkpoint forced a memtable flush,
and fixing that closed the gap.

## Decision

The log stays. End to end, the blob store saves no CPU on `uneven.json`, and 3 to 10% of the ledger's with 50 ceiling studies. Its transactions
had the lower p99 in five pairs of six. That is too little for the missing parts below.

In one process the log tied at the ceiling, and was six times faster when 162 studies commit at the same moment, as in
`uneven.json`. That came from the first store's two syncs for each value, and is no property of blob stores.

At 4 MB the blob store is clearly better: a third of the CPU, a fifth of the disk writes and no long stalls. That case puts
40 MB/s through one group on one disk, where a real cluster of that size spreads the studies over many groups and machines.

The store is also not the whole cost. It would need its own repair after a lost disk, its own move when a group's members
change, and rejection of a command that arrives after its values were collected. The experiment has none of these. The log
gets them from staging, recovery and snapshots that the simulation already checks. If decision groups' disks become the limit at
4 MB or more, the next step is to send only values of several megabytes to a blob store. The `Blob` references in the
commands leave room for it.

## A quorum store on the rebuilt data path

The log now stores a large entry by reference, so it also writes each value once. A 4 MB entry still delays the small commands
behind it in its decision group. `experiments/quorumstore.patch`, against a2a478d, removes that delay:

- The node that receives a masked sum, weights or optimizer state of 64 KiB or more sends it to the group's voters on the bulk
  connections, and computes its SHA-256 meanwhile. Once a majority has synced it, the node proposes the command with the hash.
  The value does not pass through the leader. Packages, unmasking records and patient sets stay in the log.
- Each node has a second value store, with its own 48 MiB cache. A record has its key and checksum in its header, so a write takes
  one sync and no index update. Queued values share a sync. A restart rebuilds the index by scanning the file.
- A read uses the node's own copy. Without one, the node fetches the value from a voter, verifies its hash and stores it.
- A write has a deadline 30 s ahead on the group's logical clock, from which the group rejects its command. Every 2 s a node deletes
  the values that are past their deadline and unreferenced in its own replica. Collection therefore cannot race a late command.

A commit or a release takes two syncs in sequence in both designs, and the store adds a network round trip.

It lacks these for production, so its costs are a lower bound:

- Repair. A node that missed a write or lost its disk gets a value only by reading it, and votes without it. Successive disk
  replacements can lose a committed value.
- Membership changes, snapshots, backups and restores do not carry the values, and the comparison of replicas does not read them.
  The voters come from the cached placement, which may be stale.
- Admission does not see the store's backlog, a retry writes its value again, and a value must fit in one frame of 64 MiB.
- A corrupt record is treated as absent, with no alert. The scan at a restart reads the whole file, and could take bytes inside a
  partly overwritten value for a record.
- It has no cluster version gate, format version, fuzz test or simulation, and no fault workload was run on it.

Scaled-down copies of `consortium.json` ran alternately on 8 cores that other jobs also used. They had five replicas, 4 MB models,
a period of 10 s, 16 clients and 30,000 patients a study, and 300,000 patients in all.

| Copy | Design | Ledger CPU, s | Disk writes a round, MB | Overhead p99, s | `direct_p99_ms` | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| 8 studies, 4 shards, 2 decision groups, 100 transactions/s, 30 s, a2a478d | Log | 122, 106 | 51, 53 | 1.66, 1.61 | 234, 279 | 0 of 2 |
| | Quorum store | 123, 130 | 57, 57 | 0.66, 0.96 | 80, 72 | 2 of 2 |
| 12 studies, 16 shards, 4 decision groups, 200 transactions/s, 50 s, fdc6edb | Log | 242 | 55 | 0.81 | 128 | 0 of 1 |
| | Quorum store | 231 | 50 | 0.94 | 131 | 0 of 1 |

None of these runs had a violation; those that failed missed only latency limits. With two decision groups the store had a third of
the transactions' p99, and with four the designs tied. The generator's lag was also higher in the log's first two runs (p99 21 and
49 ms, against 10 and 7 ms), so other jobs may explain that difference. A copy with 30 studies and a period of 6 s ran only with the
store, and was invalid for its lag.

The whole `consortium.json` then ran three times with each design, alternately, on a quiet 32-core machine. [All six runs](second-release-runs.md) failed
both latency criteria. The ranges overlapped for CPU (2.8 to 2.9 s a round), disk writes (66 to 68 MB) and every p99: on that machine
the cores, not the log's order, delay the transactions. `uneven.json --duration 30` ran once with each, on a busy host. The log took 0.47 s of ledger CPU a
round with a p99 of 609 ms, and the store 0.44 s with 204 ms. Both failed, and the log's run lost four times as much to steal, so the latencies do not compare.

Values stay in the log, which gives them recovery, snapshots and backups without further code.
