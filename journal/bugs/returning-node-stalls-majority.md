# With many groups, a returning node stalled its peers and multiplied their memory

- **Found by:** a model tester, with three nodes, 256 shards and 64 decision groups.
- **How it showed:** In version 4, a node that returned after a minute stalled the other two for 18 to 39 s, and their memory rose from 500 MiB to over 2 GiB.
- **Cause:** Each group served its transfer by itself. [The reads of the log were bounded first](returning-site-stalls-the-leader.md), which ended the stall. Each snapshot still held its own chunk, of up to 8 MiB or one
  value, and read as fast as its receiver asked.
- **Fix:** A node has one budget for each receiver: four chunks of the largest size, or more of smaller ones, until the next request confirms them, and 128 MiB/s. A request that finds no room in 0.5 s gets an empty chunk,
  which every version accepts, so the receiver's timeout still measures a silent source. The last 1 MiB of a log never waits, because its group may lack a quorum.
- **Rejected:**
  - A limit on the receiver's concurrent transfers. A short one that restores a quorum would wait behind snapshots, and one silent source would block the others.
  - Dividing the answers' size by the number of transfers. A chunk has at least one value, which can be a whole model.
  - One budget for all receivers. One behind a slow link would hold it.
- **Cost:** A catch-up takes at least 8 s for each GiB from one source, and never ends while a node's log grows by 128 MiB/s. That is four times the most in [Sizing](../../docs/sizing.md).
  Raft's own appends, from memory, are outside the budget.
- **Tests:** `TestTransfersOfAnyGroupCountShareOneMemoryAndRate`, `TestSilentReceiverExhaustsOnlyItsOwnTransferBudget`, `TestTransferWaitsForItsSourcesBudget` and `TestBudgetDelaysNoShortTransferAndOutlastsNoSilentReceiver`.
  Half of the simulation's runs refuse a third of the reads, and it catches the seeded defect `chunk_is_never_released`.

## Runs

Each node had two processors, and 770 transactions a second were offered. All three shared one disk, on a machine that other jobs kept busy, so only the memory compares well.

| The node returns | Build | Slowest call afterwards, s | Before the return, s | Largest rise of a peer's memory, % | From the first recovery to the last, s |
| --- | --- | --- | --- | --- | --- |
| After 60 s, with its disk | Without the budget | 0.3, 2.0 | 0.2, 1.0 | 0, 5 | |
| | With it | 1.7, 0.9 | 1.0, 1.1 | 1, 0 | |
| With an empty disk, for 6M patients and 128 models of 8 MB | Without the budget | 0.6, 0.7, 1.2 | 0.3, 0.3, 0.2 | 67, 59, 57 | 12, 14, 12 |
| | With it | 0.6, 0.7, 1.0 | 4.4, 0.2, 0.4 | 22, 32, 27 | 7, 22, 17 |

The first rows compare the highest peaks of the two peers, and the others each peer's peak with its memory at the return. In the run of 7 s the leaders were spread over both peers.
The latencies of three sites were not measured again. A catch-up there sent less than the new rate to each node, so the budget will change them little.
