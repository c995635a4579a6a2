# Costs that grew with the hospitals and the population

## Problem

`many_hospitals.json` has 30M patients, 600 hospitals and 520 studies, of which 400 have 5,000 patients. The goals were an import in under 60 s, three times
version 3's patients for each service CPU second, and an aggregator of under 2 GB with 140M patients. Profiles showed four costs that did not follow the work.

| Cost | Grew with | Before | After |
| --- | --- | --- | --- |
| Importing a value that two hospitals share | Pairs of hospitals | 68 s on a shared machine; 92 s with version 3 on a quiet one | 17.7 s on a quiet one |
| An aggregator's sets of enrolled patients | Hospitals × patients | Up to 17.5 MB for each hospital at 140M, by calculation | 0.3 GB for the whole idle process |
| Assigning a small study's patients | The population | 12 ms at 140M | 0.8 ms |
| Counting a round's exhausted patients | The other studies' holds | 54 of the ledger's 320 CPU s | Not profiled again |

"Quiet" is a 32-core machine without other work of ours, and without AVX-512. Every figure from it is one run. The microbenchmarks alternated three times on a machine with a load of 80.

## Imports

We expected the [column of entries](prior-spend-entries.md) to have solved this, because `BenchmarkImportPriorSpend` takes the same time with 60 and 600 hospitals. But that
benchmark gives each hospital one partner. A template stood for a combination of hospitals, and the workload has up to 180,000 pairs for 16,384 numbers. So about a fifth of the
patients got a record on disk, which was 500 of the import's 1,047 CPU s, with more in the collector. Budget reads of hot patients then read those records too.

| Option | Verdict |
| --- | --- |
| Four bytes for a number | Triples and longer combinations are nearly all distinct, so a template would be a record by another name. |
| One column for each further hospital | 0.03% of the patients have six, so every page would have six columns: 12 bytes a patient. |
| **A template for each entry, and a sorted list of further numbers for every 256 slots** | One more byte a patient. A second hospital's equal value needs no decoding. |

The largest remaining parts are cache misses in the directory and the growth of the columns, and we left them.
Hospitals' *separate* values for one patient still take a record each, because their amounts differ.

## An aggregator's enrollment

It kept a Roaring bitmap for each hospital and shard, and beside it a flat bitset or a hash table. Each of the 9,600 sets took its own call, 600 in sequence.

| Option | Memory at 140M, calculated | Verdict |
| --- | --- | --- |
| No cache: the shards check every round's lists | None | Sends each list to the ledger, where CPU is scarcer. Not built. |
| A column of hospital numbers, as for entries | 420 MB | Needs a new way to fetch changes. Not built. |
| **The serialized sets alone, searched in the list's order** | At most 380 MB | Chosen |

The ledger now sends run containers, because the new patients of an import have consecutive slots. One goroutine for each shard fetches for all waiting hospitals, in answers of about 2 MB.
At that size eviction has no purpose, so it is gone, and a standby aggregator is warm.

The price is the lookup. In `BenchmarkVerifyIndexes`, whose sets have no runs, a merge took 14 ns a patient for the consortium's shape. Counting the set's members in a bitmap of the
list takes 8. In a profile of `consortium.json` the check is 22 ms of a round; we did not time the flat bitset on that machine, and estimate half of that. A list that is a thousandth of
its hospital's patients takes 300 to 400 ns for each, which is a few cache misses.

The change had a bug, which a model engineer found on a real cluster: the set of all patients used a count that leaves out merged duplicates, so a shard's last slots became unknown after a merge.

`aggregator_restart.json` enrolls 140M patients, which took 111 s. It restarts one aggregator, and half a second later kills the other. **It passed at ebaf682c**: every round that started
in a fault window was on time, with a p99 overhead of 2.9 s. Three rounds that were in flight during the kills were lost.

**The restarted aggregator's peak was 2.5 GB, against the goal of 2.** It then served all 93 studies, among them one of 20M patients, and 2,000 clients without relays. It had no memory limit, and a collector that
let the heap double. Enrollment is under 0.3 GB of that. We have since halved the extra headroom, and made the collector's target respect a container's limit.

## Assigning patients

Each pass cleared and scanned a bitset of every slot. Sorting the namings would be faster only below about one naming for every 1,000 slots, by estimate, and would be a second algorithm. Instead a second level of
bits records the words in use. The first pass also finds the shared patients now, so the lists are read twice instead of three times.

| Clients, namings, population | Before, ms | After, ms |
| --- | --- | --- |
| 12, 4,800, 140M | 11.5, 12.0, 18.6 | 0.7, 0.8, 0.8 |
| 64, 115,000, 140M | 19, 21, 24 | 14, 14, 17 |
| 64, 3.4M, 14M | 94, 106, 111 | 90, 95, 98 |
| The same, with 90% denied | 77, 83, 90 | 84, 112, 132 |
| 2,000, 3.4M, 140M | 344, 368, 507 | 374, 399, 431 |

We expected a quarter less for the large cohorts. The pass that was saved was the cheapest, and the extra level costs about as much. A mostly denied cohort is somewhat slower.

## Exhausted patients

A shard samples about 16 denied patients of each round, and [searches every hold](depleted-cohorts.md) for them. That is the same work for 5,000 patients as for 3M, and 520 studies have many holds.
A patient whose prior spend alone leaves too little needs no search, and nearly all of this workload's denied patients are such. **A cohort that rounds have exhausted still pays for the search.**

## The ratio

Version 3 runs the whole workload, which we had not expected, and passes: 0.441 CPU s a round, and 215,086 patients a second. Its first 60 s at 2b8c0f08, with a profiler and before the
assignment and the shortcut above, passed at 267,400. The whole of it at 50e54ca4 passed at 318,408, which is 1.48 times, with 1.1% steal time. The two whole runs had the same seed, and did not alternate.

| CPU s a round | 54517a6 | 50e54ca4 | Three times the rate needs |
| --- | --- | --- | --- |
| Ledger | 0.336 | 0.197 | |
| Aggregators | 0.091 | 0.084 | |
| Trustees | 0.014 | 0.016 | |
| All | 0.441 | 0.298 | 0.147 |

**That goal is missed.** What remains is flat. An average round has 35 clients, each with about five requests, and 42 direct transactions and 260 polls come with it. Of the aggregators' time, patients are
10%, vectors 15%, and the rest is sockets, the scheduler, the collector and the handling of requests. A third of it would need fewer requests for each client: an announcement that carries a small step, and
one long poll for all of a hospital's studies.

An idle hospital costs each aggregator a ping a second, about 0.1 ms, and the ledger a poll for the manifest every 2 s. We kept both, because they bound the time to notice a failure and a revocation.

## The load generator

A study of 12 hospitals tests 40 candidates for each patient of its window, with three dependent cache misses each. Reading each column in its own loop took `BenchmarkAdvanceSmallCohort` from 11 to 13 ms to 3.4 to 5.2.
That is a gain of the harness, and none of the service.
