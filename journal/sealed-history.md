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

## Wrong guesses

- That a page may end where the sealed records do. The comparison with a group that seals nothing rejected it, rightly: a caller may take a short page for the last.
- That a restored ledger has all of the lost one's locations. It has those of its configuration. The test that deleted a segment in one location found this;
  the manual now says to add the others again.
- That a running ledger always has log in the archive. Once idle groups were silent, pruning deleted all of it, and a restore refused. Pruning now keeps the newest segment.

## Not sealed

A shard's access records, of enrollments and statement reads, and its totals for each study stay on the nodes. They grow with those calls and with the
number of studies, not with transactions or rounds.
