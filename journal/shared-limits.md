# Shares of shared limits

A model tester showed that one hospital could fill a node's memory limit, and then a decision group's transactions. So every bounded resource of the ledger nodes and
trustees was checked against one rule: no hospital, study or stalled peer may fill it, and commits, releases and withdrawals get through.

Most limits use the same share: **a tenant may hold four times what is still free**. One tenant can use 4/5 of the limit, and n busy ones leave 1/(4n + 1). It needs no
list of tenants and no tuning. Equal fixed parts would give each of 600 hospitals too little.

## Ledger nodes

| Resource | Share rule |
| --- | --- |
| Connections | The tenant with the most loses one. A pending one is closed after its grace period. |
| Calls of one connection | They belong to one principal. |
| Message bytes of calls | Four times what is free, in three limits: servers; commits, releases, withdrawals and status; the rest. A stalled body ends after 25 s. Small lease renewals are exempt. |
| Small and large admission pools | Fair queues by tenant and priority. A stalled caller leaves after 3 s. A batch costs what its calls cost. |
| Waiting calls and unread bodies of a queue | Each tenant and priority has its own. Each aggregator has its own 2,048 calls. |
| Round pool and gate | Max-min shares by study. A slow decision group has its own. A call leaves before its response is written. |
| Patient sets that one batch reserves at once | Bounded for each batch. |
| Undecided transactions; studies | Four times what is free, by hospital; by owner. Rounds are not refused by the former. |
| Staged values | Half is only for rounds. The rest: four times what is free. |
| Leases | At most 8 cover no study, so an aggregator that restarts adds few, for 5 s each. |
| Decisions that a shard has not confirmed | For each shard. A full queue leaves out only that shard, and refuses no commit. |
| Pinned versions; retained versions | For each study. |
| Forwarded calls; a group's pending commands and reads; the window of large commands; the mailbox of the Raft loop | No share of their own. Only admitted calls and those of servers reach them, and admission keeps their delay at its target. All but the mailbox are for each group. |
| Messages to a peer | For each peer. |
| Caches of tokens, round sets and enrollment | Eviction or a miss costs a read, and refuses nothing. |
| Buffers that coalesce TLS records | A connection without one writes directly. |

## Trustees

| Resource | Share rule |
| --- | --- |
| Connections; message bytes of calls | As above, with one limit for bytes. |
| `PrepareRound` and `AddClientKeys` calls | Four times what is free, by aggregator, in separate limits. `RevealShares` needs neither. |
| Cores; the verification of keys | In order of arrival. A backlog of 2 s refuses new attempts, before any client trains. |
| Cache of studies | Emptied when full. |

## What this check changed

- The three limits of a decision group had no shares (bugs/stress-abandoned-reservations-block-group.md).
- All aggregators shared one bound on waiting calls, and each call of a paused one held the round pool for 3 s while its response was unread.
  Tests: `TestWaitingCallsOfOneSenderRefuseNoOther` and `TestRoundCallLeavesItsPoolBeforeItsResponseIsWritten`.
- The library's batches of commits used the memory of uploads and downloads, because a batch is counted before it is decoded. After such a refusal the library sends each
  commit alone. Test: `TestCommitsOfABatchWithoutMemoryAreSentAlone`.
- One aggregator could take all of a trustee's calls. The limit rose from 2,048 to 2,560, so that one aggregator keeps 2,048. Test: `TestConcurrentPrepareLimit`.
- The memory limit was read from the root cgroup, which missed a systemd unit's `MemoryMax`. Test: `TestCgroupLimitIsTheLowestOfAllAncestors`.

## What has no share

- A node keeps the parsed specification of every study that it has served. Only the limits on studies bound that.
- Direct transactions of a slow decision group share the small pool with the others, whose limit falls if most calls are slow.
- The catalog's policies and nodes are the operator's alone. A shard's 16,777,216 patients are not divided among the hospitals: a refusal of a real patient would be permanent.
