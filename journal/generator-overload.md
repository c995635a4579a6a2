# Why the generator collapsed at the ceiling

## Problem

On a 32-vCPU Zen 5 virtual machine, `ceiling.json` released 28 rounds and then none, while the generator grew until it had all
125 GB. With 100 studies it released 30. A fifth to a third of the CPUs were idle throughout. Each figure here is from one run.

## What we found

| Finding | Evidence | Change | Effect |
| --- | --- | --- | --- |
| The host takes back free pages after 2 s, and supplies them again at about 10 s a GiB. Touching memory and freeing it was useless. | Page faults were 3.8 of the generator's 12.2 CPUs | `memory.ReserveHeap` commits the heap, and keeps the collector's target there | Faults left the profile, until a backlog outgrew the heap |
| Each agent had its own Connect clients, and each method a `sync.Pool`. After a collection, all pools queue for one global mutex. | 16,279 goroutines in `Pool.pinSlow`; `runtime.adjustsudogs` took half of the generator's CPU time | Agents share the clients, and pass their connection in the context | `adjustsudogs` left the profile. Still overloaded. |
| Clients built vectors faster than the starved aggregators read them. Each waiting upload took 0.8 MB and a new connection. | 44 GB and 15,000 descriptors with 100 studies | Three upload slots for each CPU, given up after 250 ms | 20 GB; 153 of 153 rounds on time instead of 110 of 200, but the first run shared its CPUs with other work |
| A hospital's first agent downloads every study's model, and dialed once for each | `uneven.json`, whose studies start together, admitted 94.1% in 60 s | One dial at a time for each address; the others take released connections | 100.0% in the full run |
| A backlog of uploads outlived their deadlines | | Once a run is invalid, such uploads are skipped | Not isolated |
| Cohort lookups missed the cache one at a time | | Batched loops | 176 ms a round to about 125 |

With these and the aggregators' [skipping of slots](../docs/contributor/rounds.md), the ceiling releases about half of its rounds, in 27 GB.

## What failed

- **A forced collection after reserving the heap.** The next allocation had already started one. The runtime keeps only what was in use
  at the last collection, which was then 1 MB, so it returned all 24 GB before the run began.
- **A weighted semaphore for the unanswered uploads.** Its mutex had 45% of all lock delay. It is an atomic counter now.
- **Upload slots for clients that await a relay's confirmation** made runs with relay faults invalid, with a lag of 1,594 ms.
- **We expected 30 to 50% from every part,** which would have fitted the ceiling into 24 CPUs. Separate measurements gave 13 to 25%
  ([requests](request-cost.md), [small calls](small-calls.md), [rounds in the ledger](ledger-round-cost.md), [clients](client-cpu.md)).
  With the machine full, a client's round still cost 2.3 ms in the generator and 1.0 ms in the aggregator.

## With faults

`ceiling_failover.json` went on collapsing after those changes: it released 28 rounds, and the generator grew to 70 GB. We blamed the
requests that it keeps for replays. A copy with 60 studies on 12 cores collapsed too, and its profile had 9.6 of the 12 CPUs in
`runtime.adjustsudogs`.

In Go 1.26, shrinking the stack of a goroutine that waits for a mutex walks that mutex's whole queue. So one contended mutex makes a
collection quadratic in its waiters. Every client read the fault log several times a round, under one mutex, and allocated a copy
while it held it. Without faults that copy is empty, which would explain why `ceiling.json` was spared.

Three changes went in together, with `AddClippedSumAt`, so we have no figure for each by itself.

- The fault log is read without a lock.
- A waiting upload or replay is a timer, not a goroutine.
- Replays take upload slots, and the slots now apply during faults that cannot delay an upload.

| 60 studies on 12 cores, which is an overload | Before | After |
| --- | --- | --- |
| Rounds released after 80 s | 46, and no more until we stopped it at 130 s | 120 of 120 |
| Rounds released in all | | 458 of 600, with no violation of checks 1 to 7 |

`AddClippedSumAt` removes the norm and the addition of 100,000 mostly zero coordinates, which were 0.85 of the generator's 14.7 CPUs.

## The slots were a limit

We had taken the idle CPUs of an overloaded run for the kernel's doing. Part of them came from the three upload slots for each CPU: on a
saturated machine a reply takes long enough that the slots set the rate. Each row is one run of `ceiling.json` for 60 s.

| Slots for each CPU | Rounds on time | Idle CPUs |
| --- | --- | --- |
| 3 | 166 of 300 | 7.1 |
| 12 (chosen) | 298 of 300 | 4.8 |

About 15% of the machine stayed idle, and loopback traffic did not rise, in each of these short probes: 32 slots, no separate bound on
sealing, 64 scheduler threads, and each generator thread pinned to a CPU. Separate CPU sets for the generator and the service left 12 to 19% idle.

## What is left

Start times are random, so uploads peak at 12,400 a second in `ceiling.json` and at 14,600 in `ceiling_failover.json`, against a mean
of 9,750. The lag limit of 250 ms applies to those peaks. After a fault, the replays double a period's requests.

From a profile at two thirds of the load we estimated 40 CPUs at the peak. That was too high: two of three full runs then released all 900
rounds on 27 CPUs, with lags of 6.4 and 1.5 s, which suggests about 33. These options remain, with savings from that same profile.

| Option | Estimate from the profile | Why not |
| --- | --- | --- |
| A TLS record layer with VAES | 3.2 CPUs | We do not want to [own one](request-cost.md) |
| Replicated seeds | 2.8 CPUs | The gain exists [only with four trustees](pairwise-or-replicated-seeds.md) |
| About twenty smaller items: allocations, copies of blocks for the checker, patient lookups | 3.6 CPUs | Each is below 2% of the generator |

With 40 studies on 12 cores, one run each, `nice 10` on the generator took `direct_p99_ms` from 113 to 79 and the lag from 788 to 909 ms.
`SCHED_BATCH` on the generator and the aggregators gave 97 and 1,206 ms. Lag is the limit that binds, so we kept neither.

This machine's kernel also packs waking threads onto busy CPUs. In one run an aggregator's threads waited 1.3 s for each second that they ran, with
13 CPUs idle.

## After the second release's changes

One full run of `ceiling_failover.json` grew to about 90 GB and was stopped. A copy with 38 studies on 8 cores did end, as did heavier ones
with 52 and 100, so we never reproduced that. Their heap profiles showed three things that no limit covered:

| Finding | Evidence | Change |
| --- | --- | --- |
| In an aggregator's fault window, each waiting upload held a recycled plaintext buffer | 41,840 waiting goroutines; 4.5 GB of plaintexts beside 0.2 GB of vectors | The buffer is taken after the wait. Both were then 0.9 GB. |
| The heap's goal was reset by a cleanup, which waits for the sweep | One sample had a goal of 37 GB instead of 8 | A poll resets it |
| A failed upload's plaintext was kept until its attempt was decided, outside the memory limit | From the code. This was our first guess, and by itself changed nothing. | It is kept only if the whole body was sent, and is counted |

The copy's peak fell only from 12.7 to 12.0 GB, sampled every 30 s. The full workload was not run again.

`ceiling.json` had fallen to 325 of 900 rounds on time. Alternating runs on one 8-core machine show a cliff, and little regression. All were invalid for lag.

| | 47448c2 | 2428b30 |
| --- | --- | --- |
| 38 studies and 2,000 transactions a second, 90 s: released of 114 | 55 | 53 |
| 30 studies and 400 a second, 60 s, two runs: released of 60 | 60, 60 | 60, 60 |
| CPU seconds of the generator | 252, 257 | 261, 258 |
| Of the ledger | 135, 131 | 134, 133 |
| Of the aggregators | 110, 112 | 122, 119 |
| Overhead, p99 | 2.4, 2.5 s | 3.1, 3.0 s |

The aggregators' 8% is 4.4 s of garbage collection and 3.7 s of TLS handshakes, or under 2% of the machine's work. We did not remove it.
