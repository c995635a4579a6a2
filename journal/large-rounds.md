# Large rounds on the ledger: passes, pauses and memory

## Problem

Rounds were thought to cost the consortium's ledger 0.9 CPU s each, against a limit of 0.2. A sparse round cost six times a dense
one. A checkpoint stopped a shard for 20 to 95 ms, the service held 14.8 GiB, and an idle cluster had grown from 292 to 386 MiB.

## Method

One virtual machine of 8 cores ran the production topology and the generator, with copies of `consortium.json` that had 8 clients a
study and 2.5 to 3 rounds a second. Most runs used a generator patched to read and poll a tenth as often or less. Equal work varied by a
quarter between runs, so **no gain in a whole run's CPU time could be shown**; the CPU figures below are of parts, run side by side.
No run had a violation. All with the patched generator failed the overhead criterion, which its slower polls inflate, and several the
limit for direct transactions.

## Where the time goes

With the ordinary readers and only 20 transactions a second, the ledger took 0.93 s a round, and 0.63 s with few reads.

| Of those 0.63 s | |
| --- | --- |
| Small Raft messages, their log writes, and the scheduler | About half |
| The shards' state machines | 0.10 s |
| TLS, sockets, copies, checksums and writes of the sum, the model and the sets | About 0.17 s |
| The collector | 0.03 s |

In a quarter of `uneven.json` the shards' state machines took 3%. The rest is mostly its direct transactions and reads: the scheduler 23%,
the node's loop 17%, and log writes 14%.

A `Reserve` that held its shard for over 3 ms held it for 10 ms on average, but used 1.7 ms of CPU. The kernel preempted it twice, because
a round starts 80 of them at once on one machine.

## Prepaid balances

A block of 65,536 patients takes 32 to 63 times a debit's cost from everyone who can afford that. Later debits and refunds of those
patients are only listed, and one visit applies them all. The column stays a lower bound, so a small debit needs no list unless it
would deny somebody. No result and no stored byte changed: 720 random rounds gave the same hash before and after, and the simulation runs
every other replica with prepayments.

`BenchmarkRound`, in ms for one replica of all shards; three runs, side by side:

| | 3M of 14M | 3M of 140M |
| --- | --- | --- |
| Before | 38.2, 30.0, 28.9 | 211, 193, 180 |
| Prepayments, and set bits listed 64 at a time (4.5 to 2.2 µs a block by itself) | 36.1, 26.0, 24.7 | 148, 142, 121 |
| Also eight changes a pass (12 to 7 µs each by itself), the hold's delta derived from the command's, and fewer copies | 31.6, 27.3, 22.6 | 115, 107, 94 |

An earlier single run had the second row's dense round slower than the first's, 27.4 against 25.8. I had expected a third of the time. But the passes were only half of it, and the 6% of patients
who cannot prepay still miss the cache. **A sparse round still costs four dense ones.** What remains follows the patients charged: about
ten scalar loops over their 16-bit offsets, where a bitmap takes 64 patients a step.

Over 1,500 rounds, folds took 18% of the shard's time, 4.4 ms each.

## Pauses

| Change | Gain by itself |
| --- | --- |
| A flush takes copy-on-write snapshots of blocks, and the checkpoint or hash encodes the pages | 875,000 patients: 7 to 15 ms under the lock, down to 0.13 to 0.26. The former includes applying the listed changes. |
| A scan reads its large values concurrently, and a fold reads its totals in one scan | 16 reads in sequence become 3 |
| No copy of a chunk on replicas, a reused buffer for entries, and request buffers of the declared length | With the sets' fewer copies, a node allocates 32 MB a round instead of 50. A collection took 20 to 80 ms, with assists of up to 28 ms. |
| A chunk's CRC is derived from its entry's | The second pass was 0.7% of the profile. It remains for a chunk that is attached to a command. |

## Memory

| Change | Gain by itself |
| --- | --- |
| Large buffered values go to the value store at 1 to 2 MiB, not at the checkpoint | 150 studies: 11,736 to 10,999 MiB for the service (one run each) |
| Directory buckets have a tag, and fill to 7/8 | 128 to 64 MiB on each node. Enrolling a shard: 491, 477, 426 to 403, 307, 397 ms. |
| No ballast: headroom follows the allocation rate, and huge pages wait for a large heap | Idle cluster after 30 s: 473 (one run) to 306, 309, 310 MiB. The first release: 300, 308, 301. |

Spilling raised that 80 s run's disk writes from 59 to 65 MB a round. That is about the 190 MB for each node that was otherwise still
unwritten when the run ended; no longer run has confirmed it.

The ballast was sometimes committed whole, as 64 MiB in one trustee. The runtime clears a large allocation that overlaps used memory.

## Together

150 studies with a period of 60 s and 100 transactions a second, for 80 s. One run each, and both failed as said above. "After" also has other
changes of the same day, among them a log entry for each chunk.

| | Before | After |
| --- | --- | --- |
| Service memory | 12,875 MiB | 10,999 MiB |
| Ledger CPU a round | 1.33 s | 1.35 s |
| Disk writes a round | 57 MB | 65 MB |
| p99 of transactions; of budget reads | 105 ms; 49 ms | 73 ms; 34 ms |

## What failed

- **Loading words ahead of the stores** that list set bits, on the guess that speculative store bypass was off: 4.5 to 5.2 µs.
- **A branch-free merge of sorted offsets** instead of two bitmaps: 1.5 ms against 1.4.
- **Preloading the listed bitmaps** before their pass: 4.7 s against 4.2 in a profile.

## What remains

`ledger --job rounds` is unchanged: 57.3, 56.8 and 58.7M charges a second before, and 63.4, 56.0 and 55.4M after, with 11% less CPU. It
has one caller, so it measures latency. Of 46 ms, the shards' commit took 14, recording the admitted sets 9, the commit 7, the opening 2,
the rest of the handler 3, and the client with its transfers 11. The access log needs the sets in the decision group, so hashes
cannot replace them as they do for a study's round.
