# Overload of the rounds

## Problem

When the clients could deliver only part of the uploads in time, almost no round was released. We first blamed retries. That
was mostly wrong: with the default timeouts an abort at the upload deadline is too late for a retry in its slot. The load is
open-loop, so a shortfall spreads over all attempts, and once it exceeds the dropout margin every one of them aborts.

A rule must also cost no round under faults, where many studies abort at once and the next slot is required.

## Options

| Option | Outcome |
| --- | --- |
| Count uploads that arrive after the deadline | Not built. A paused aggregator and stragglers cause them too, and a backlogged client may not send at all. |
| One skipping probability for all of an aggregator's studies | Not built. Studies with slow trainers would cost healthy ones their rounds. |
| Backoff of each study by itself | Not built. A study of ten clients aborts by chance, and skipping relieves nothing then. |
| Backoff of each study, while a quarter of the aggregator's studies have aborted in two slots running | Chosen. Clients that an outage takes do not join the next attempt, so it cannot cause the second abort. |

The price is two lost periods before any slot is skipped, and up to 20 slots of recovery.

## Constants

`simulateUploads` in `internal/aggregator/overload_test.go` has 150 studies and one queue that discards expired uploads. The
table gives charged rounds as a fraction of the capacity, over periods 11 to 100. It can exceed 1, because a round needs only
three quarters of its uploads; at a capacity of 0.8 no round aborts.

| Factor, recovery step | Capacity 0.7 | 0.5 | 0.25 | 0.1 |
| --- | --- | --- | --- | --- |
| No backoff | 0 | 0 | 0 | 0 |
| 0.5, 0.02 | 1.01 | 0.95 | 0.80 | 0.18 |
| 0.5, 0.05 (chosen) | 0.97 | 0.88 | 0.51 | 0.01 |
| 0.5, 0.1 | 0.74 | 0.77 | 0.19 | 0 |
| 0.25, 0.05 | 0.88 | 0.90 | 0.71 | 0.09 |
| 0.7, 0.05 | 0.94 | 0.80 | 0.20 | 0 |

A step of 0.02 uses more, but takes up to 50 slots to recover. A threshold of an eighth of the studies gained at most 0.05.

## On a cluster

30 studies of 150 clients and 600k parameters, every 10 s for 150 s, on 3 cores that other jobs also used. The two versions ran
at the same time, and then again on each other's cores. No run had a violation. We did not measure the capacity of those cores.

| Of 450 slots | Released | Aborted for dropouts | Skipped |
| --- | --- | --- | --- |
| Without backoff | 11, 12 | 438, 438 | |
| With it | 99, 83 | 143, 145 | 211, 227 |

`faults_aggregators.json` passed, with six aborts for dropouts and no skipped slot.

## Not covered

With 60 hospitals, 100 clients and a join window of 0.5 s, the model downloads gave out first: 1,208 attempts aborted because
too few clients had joined, and 58 of 960 slots were released. Those aborts are retried within the slot, and each retry downloaded the model again. Agents now keep it for the round; we have not repeated that run. They do not
count toward the backoff, because a slow link or a hospital's outage causes them in consecutive slots too.
