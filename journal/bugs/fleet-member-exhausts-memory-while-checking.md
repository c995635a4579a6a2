# A fleet's member exhausted its memory while it checked the history

**Found by** a model tester's two runs of `three_sites.json`'s load on separate machines, with version 4. One member died during the check in each, in the first run at 16 GB, so neither had a verdict.

**Cause.** Not the faults. Every released round leaves its sum (4 MB for a million parameters) and its patient sets (2 MB for 3M of 14M) in the history, which is 10 GB for 1,650 rounds.
A generator kept its part on the heap, and sent all models of one checker as one gob message, also to itself. So the check held the record, the encoder's buffer, the decoder's buffer,
the decoded parts and the merged models at once, and the collector let the heap grow to twice that. Interrupted attempts keep no sum, and replayed uploads already had a bound of 2 GiB.

**Measured** on one busy machine, with two generators, 24 studies of a million parameters and a period of 8 s, 2M patients, and an aggregator and a ledger node killed for 5 s. The figure is a generator's peak of anonymous memory.

| Duration | Rounds | Before, MiB | After, MiB |
| --- | --- | --- | --- |
| 40 s | 120 | 3,119 and 3,146 | 1,376 and 1,302 |
| 120 s | 360 | 6,816 and 7,411 | 1,208 and 1,329 |

That was 33 MiB for each of a generator's rounds, seven times the round's record. At that rate 16 GB last for under 500 rounds. The coordinator stayed below 300 MiB, and all four runs passed.
We do not have the log of the second death, so that it had the same cause is likely, not shown.

**Fix.** `history.Spool` writes each finished round's sum and sets to a temporary file, and the record keeps read-only views of its mapping, so no check changed. Members transfer and merge one
attempt at a time, and transactions in batches. The replay of the accounts frees a hold's sets at its end. A member collects garbage early from 70% of the machine's memory on.
The error for a member that stays unreachable says that it may have died, and where to look.

**Rejected.** Streaming alone would leave 6 MB a round on the heap. Checking each sum during the run would add the exchange and the decoding to the load that is being measured.
`pomona-bench run` uses no spool, because it shares its disk with the service.

**Cost.** Disk for the record and its merged copy, and one write of 6 MB a round. The records of clients (200 bytes each) and the coordinator's transactions (250 bytes each) still grow on the heap.

**Tests.** `TestTransferAndMergeKeepFewAttemptsOnTheHeap`, `TestCheckingInPartsEqualsCheckingTheWhole`, `TestReadFromDeadMemberNamesItsAddress`.
