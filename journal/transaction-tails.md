# Where slow transactions wait

## Problem

Direct transactions of `uneven.json` had a p99 of 346 ms, against a limit of 250 and version 3's 137. [The profile](ledger-profile.md#other-loads) guessed that they wait for the archive.
**That guess was wrong.** The slow transactions waited [in admission](#the-cause). The sections before that one record the attempt on the archive's waits, whose patch became commit 1afe172e.

## Method

A temporary build logged each archive wait, each step of a segment and each step of a reservation. The load was `uneven.json` with a quarter of the patients and 2,000 transactions
a second of three times the cost, which spend the unarchived share at the same rate. It ran for 27 s on five nodes, 16 shards and four decision groups.
The host took 19% of a machine that other jobs shared, and the run **failed** its latency limit, so only the counts and proportions mean anything.

| ms | Count | Median | p90 | p99 |
| --- | --- | --- | --- | --- |
| A reservation, on its coordinator | 55,988 | 44 | 202 | 507 |
| A shard's result waits for the archive, rounds included | 25,143 | 55 | 136 | 212 |
| A decision group's result waits for the archive | 34,279 | 18 | 70 | 142 |
| Reading the logs for a segment | 1,515 | 0.5 | 9 | 49 |
| Compressing and encrypting it | 1,515 | 0.7 | 2 | 17 |
| Writing it | 1,515 | 4 | 14 | 54 |

So most transactions do wait for the archive, and a slow one waits twice: at its shards, and then at its decision group. Each wait is the rest of one segment and all of the next.
The guess that the rounds' large entries make a segment slow was not confirmed: compression was its shortest step. The sets here are a quarter of the full size, though.

## The patch

- **A segment reads all logs in one pass of the replicas' thread.** It asked for each group in turn, and one node now leads all 21. In 7 of the 12 slowest half seconds, the longest read exceeded the longest write by half or more.
- **A shard counts a batch by its most charged patient.** It counted a batch as if every hold named the same patient. A restore charges the share to each patient, so the bound is as strict as before.
  By calculation, a shard of `uneven.json` spent its share in 28 ms, and now needs over 200 ms, if a batch leaves every 10 ms and names no patient more than four times. Only the wait at the decision group then remains.

## What was not changed

- **Counting by patient in the decision groups** would remove the other wait. But a later merge relies on the *sum* of the transactions that have no access record, and that sum also bounds how many an outage can lose.
- **Overlapping segments** would shorten a wait by about a third. Each overlap writes the same entries again, and needs another sync.
- `consortium.json` spends a decision group's share in about 300 ms, so its p99 of 90 ms has [other causes](ledger-profile.md#where-a-transactions-time-goes).

## Runs that showed nothing

A smaller load (600,000 patients, 1,500 transactions a second, 20 s) alternated between the builds. The host took 25% to 38% of the machine, every run was overloaded and **failed**.

| Build | Steal time | The callers' p99, s | A reservation's p99 on its coordinator, s | p99 of reading the logs, ms | Waits at shards |
| --- | --- | --- | --- | --- | --- |
| Before | 27%, 29% | 3.8, 3.3 | 1.29, 1.34 | 81, 115 | 80,306, 79,706 |
| After | 38%, 25% | 10.0, 5.3 | 2.72, 0.60 | 84, 49 | 95,462, 56,922 |

A run of the first load after the changes had 57% steal time, and a p99 of 11.6 s. A third of the smaller load had 24% and 10.0 s. In a last pair of 12 s, with about 50%, both builds had 10.0 s.
The callers' p99 was never better after the changes. We know no way in which they could raise it, but these runs do not exclude that.

## The pacer

In that third run, 87,023 batches waited at shards, for 41,587 reservations. So a batch had few holds, and a batch of one hold gains nothing from the new count.
In a traced run with 1,000 transactions a second on three nodes, 70% arrived while their pacer was in a pause.

We guessed that stalls look like a loss of throughput to the pacer. `experiments/slowpacing.patch` therefore paces without pauses while reservations take over 60 ms.
But with simulated stalls the present pacer already paces 87% of the calls, and the patched one 94%. The trace then showed that the leaders had spread under the overload, which left each node
near or below the 400 arrivals a second at which pacing starts. That comes from the reduced load: a node of `uneven.json` would still have 1,500. The patch was never run on a cluster, and is not adopted.

It also means that the smaller loads hardly exercised the new count. A fair comparison needs the full rate, on a quiet machine.

## The cause

At the full rate on a quiet machine, all of the slowest 1% waited in admission, in the run's first second. A burst restarts the limit at 64 calls, and with gathered leaders one node
then needed a second to raise it. The limit now grows with each call that ends promptly. These are single runs of `uneven.json --duration 40`:

| Build | Transactions' p99 | Verdict |
| --- | --- | --- |
| Before | 339 ms | **Failed** |
| With the archive's patch alone | 298 ms | **Failed** |
| With the faster growth of the limit too | 111 ms | Passed |
