# Sealed history

## The problem

A node kept 300 bytes for each direct transaction for good, which is 52 GB a day at the consortium's rate. Backups, rebuilding a node, `audit verify`
and one patient's access report all read everything: at 2.5M transactions the last two took 16 s and 20 s.

## Decisions

**Deletion is proved, not trusted.** `DropHistory` carries the hashes of records that were read back from two locations and decoded. The state
machine compares them with its own rows before it deletes. A bug in the codec, the boundaries or the storage therefore stops the deletion.
The simpler command, "delete everything below a sealed position", would have trusted a write that was a day or years old.

**Sealing and dropping are separate.** Sealing only what leaves the window would leave a day of records without an index: 173M, at the
125,000 a second of the old scan. So a group seals as soon as it has 16 segments, and the indexes serve the window too.

**A tree, not a list.** These options were calculated, and only the last was built.

| Option | Why not |
| --- | --- |
| A list of segments in the replicated state, each with its own index | 8M entries a year, and one read of each for a rare patient |
| Two fixed levels | 30,000 reads for a year |
| Trees of 16 children and up to 4 levels | Chosen. About 45 roots for a group, and 30 more a year. It costs 20 bytes a transaction at 2.5M. |

**Columns at the level of the wire format, not Parquet.** A record's hash is over its exact bytes, and Go writes a `oneof` after the other fields,
whatever its number. A typed schema must reproduce that for every release, and must change with each new field. Splitting tags and values into columns needs
no schema, and a record that does not fit is stored verbatim. Parquet was not tried. Auditors' tools could not have read it without the archive's key.

**Shorter retry digests.** A record's three salted hashes were 96 bytes that no compressor reduces, and with them a transaction came to 162 bytes.
Two of them only recognize retries, so version 4 keeps 16 bytes of each. The alternative was to recompute `charges_sha256` when reading. It saves the same
32 bytes, also for old records, but needs the salt key in the sealer and ties the format to `hashCharges`. Migrated records keep their 32 bytes more.

**Names by content, outside the epochs.** A restore then copies nothing, a fenced ledger can overwrite nothing, and a crashed sealer usually rewrites the
same objects. Copying by listing was rejected, because a year has tens of millions of objects. An index is written after its children instead, so a copy
skips each tree whose root is present. The price: a copy or a restore does not notice one damaged segment. The scrub and `backup verify` do, and so does [the removal of a location](bugs/removal-leaves-a-damaged-segment.md).

**The key's time.** The group refuses a UUIDv7 older than the latest key that it has dropped. Taken alone, that lets one key from a wrong clock block
every hospital. So a key raises the limit to at most half the window's age before the drop.

## Figures

On a shared machine with a load average of 30, one run: `pomona-bench history --transactions 250000,2500000 --window 100000`.

| | 250,000 | 2.5M |
| --- | --- | --- |
| A node's disk | 246 MB | 774 MB |
| A node's memory | 835 MB | 1,032 MB |
| Restart; rebuilding an empty disk | 2.0 s; 1.6 s | 1.0 s; 1.8 s |
| A snapshot; a repeated `audit verify` | 0.45 s; 0.04 s | 0.52 s; 0.05 s |
| The slower statement; the slower access report | 0.03 s; 0.34 s | 0.02 s; 0.24 s |
| The archive's bytes for a transaction | 88 | 126 |
| A first `audit verify`, records a second | 758,000 | 1,620,000 |

The run failed its criterion for the disk. At the end, 544 MB of a node were its Raft log, which had grown to its fixed bound, 85 MB `values.dat`, and
60 MB Pebble. The 88 bytes are too low: a granted sequence number is undecided for up to 10 s, so the first segments of so short a run have few access records.

`BenchmarkSealedTree`, with 14M patients and 60 hospitals, gives 130 bytes a transaction, and 19 ms for a patient's records among 2.1M.

### At full size

One run of `pomona-bench history`, with four threads in each process, on a shared machine whose load average was 25 to 100. It took 57 minutes.

| | 2.5M | 25M |
| --- | --- | --- |
| A node's disk | 914 MB | 999 MB |
| A node's memory | 1,069 MB | 1,225 MB |
| Restart; rebuilding an empty disk | 1.1 s; 3.8 s | 1.0 s; 3.5 s |
| A snapshot; a repeated `audit verify` | 1.9 s; 0.05 s | 1.5 s; 0.05 s |
| The slower statement; the slower access report | 0.03 s; 0.26 s | 0.12 s; 0.67 s |
| The archive's bytes for a transaction | 111 | 116 |
| A first `audit verify`, records a second | 691,000 | 752,000 |

It **failed** one criterion: the first `audit verify` must reach 750,000 at both sizes. The command itself takes 5.3 µs of CPU a record, so four threads allow
no more than that. Its profile is flat. More room between collections has since saved 7% of that time.

### The soak

`consortium_third.json --duration 1800 --soak --window 400000`, with two locations, three nodes, and a full `audit verify` each minute. It ran once, on the same shared machine, and
**failed**, with no violation. For 16 minutes every round was on time. Then other work raised the load average to 180, the service shed a fifth of the rounds, and the run became invalid.

| Mean of each third | First | Second | Last |
| --- | --- | --- | --- |
| Memory | 6.5 GiB | 6.9 GiB | 7.5 GiB |
| Disk | 6.3 GiB | 9.5 GiB | 11.0 GiB |

An earlier soak reported a hold of 623 s. That was probably [the checker's error](bugs/checker-reports-late-read-as-long-hold.md).

### The soak again

The same command at 51d1c075, once, at a load average of 50 to 520. It was built with cgo by mistake, which moves Pebble's cache out of Go's heap. It was valid, and **failed**: on memory, on disk, on both
latency limits, and with 98.1% of the rounds on time. It had no violation, every reservation was seen to end within 34.6 s, and all 29 audits succeeded.

| Mean of each third, MiB | First | Second | Last |
| --- | --- | --- | --- |
| Memory | 6,801 | 7,280 | 7,795 |
| Disk | 6,303 | 9,606 | 11,530 |

The Raft logs and Pebble's tables were constant from 13 minutes on, and `values.dat` grew. We had blamed the statements' totals, wrongly: a large shard folds nothing before a study's round 64, and this run has 60.
It is the charge log. One shard's state machine, with this workload's cohorts and scaled to all shards, stores:

| MB for one study, at round | 30 | 50 | 64 | 128 | 192 | 576 | 1,088 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Charge log | 22 | 36 | 46 | 61 | 50 | 50 | 50 |
| Totals | 0 | 0 | 0 | 51 | 105 | 105 | 119 |

From round 30 to 50, that is 2.06 GB for 50 studies on three nodes. The soak grew by 2.02 GB between those thirds. The totals' later growth is the length of their varints.

| Option to be flat from round 20 | Why not; calculated only |
| --- | --- |
| Fold earlier | After 60 rounds the log has 25 bits a patient, and the totals would have 60. They also grow until the cohort has reached every patient, at round 38. |
| Totals of a fixed width for every patient, rewritten every 16 rounds | Flat only because the final size is paid at once. It adds at least 12 MB of writes to a round on five replicas, whose limit of 40 MB has no slack. |
| Seal the charge log and the totals into the archive | Folds, merges and restores read them inside the state machine. It needs another design of statements. |

So **the 30-minute soak cannot be flat on disk with this design**, and the manual states the bound instead. To show the plateau, we ran the same workload with 1.4M patients, five studies of 300,000 with 16 clients,
10,000 parameters and a period of 2 s, for 1,500 s with `--window 200000`. That is 750 rounds for each study. **Both runs failed on memory**, and neither had a violation.

| MiB by third | Disk | Memory | Other criteria |
| --- | --- | --- | --- |
| With cgo | 1,169, 1,981, 2,008: passed | 2,158, 2,467, 2,605: +5.6% | Two more failed |
| Without, and with a heap profile each minute | 1,185, 1,973, 2,011: passed | 2,033, 2,253, 2,393: +6.2% | Passed |

`values.dat` did not change after 430 s in either. In the profiles only Pebble's block cache grew, by about 1 MB a minute on a node, towards its bound of 296 MiB. With the collector's headroom that is under half
of the growth of resident memory. **The rest is not explained,** and no run was long enough to show where it ends.

### A faster first `audit verify`

The command decoded each record and encoded it again, to prove that its bytes are canonical. For a committed direct transaction, a scanner now proves that without allocating. Other records take the old path.
Generated codecs were not an option, because they accept invalid strings. Three alternating pairs on an idle 32-core machine, with 2.52M records, four threads in each process, and nodes built with cgo:

| | Before | After |
| --- | --- | --- |
| Records a second | 942,000, 1,033,000, 1,035,000 | 1,485,000, 1,531,000, 1,600,000 |
| The command's CPU, s | 10.2, 9.2, 9.1 | 5.3, 4.7, 4.8 |

So the old code also reaches 750,000 on an idle machine. The rounds' signatures are now the largest part, at 36%. The run with 25M transactions was not repeated.

## Wrong guesses

- That a page may end where the sealed records do. The comparison with a group that seals nothing rejected it, rightly: a caller may take a short page for the last.
- That a restored ledger has all of the lost one's locations. It has those of its configuration. The test that deleted a segment in one location found this;
  the manual now says to add the others again.
- That a running ledger always has log in the archive. Once idle groups were silent, pruning deleted all of it, and a restore refused. Pruning now keeps the newest segment.

## Not sealed

A shard's access records, of enrollments and statement reads, and its totals for each study stay on the nodes. They grow with those calls and with the
number of studies, not with transactions or rounds.

## At full size, with the faster verifier

One run of b903e7dd with eight threads a process shared its machine with other work. The first verification passed, with 1.8 and 2.7 million records a second. **The run failed on the snapshot,**
which took 1.6 s at 2.5M transactions and 4.2 s at 25M. The job times a `backup create`, which since [a fix](bugs/backup-keeps-damaged-history.md) reads its repository's whole
sealed history to find damage. That is probably the cause, but we did not profile it. The ledger's own snapshots do not read the history, and were not timed.
Memory grew by 24%, just within its limit. [The performance page](../docs/performance.md#history) has the table.
