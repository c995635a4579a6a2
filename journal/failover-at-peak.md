# Failover at peak

**Problem.** The faults of `three_sites.json` cost 3% and 5% of all rounds in version 4. We wanted 99% of all rounds released, each with every healthy hospital, and the workload's latency limits met.

## Why rounds were lost

The small load below has 90 studies with 32 clients, 1,000 parameters and a period of 30 s, 5% dropouts, 50 transactions a second, and the production topology on three sites 40 ms apart.
About 15 of its rounds are in flight on each site's aggregator, and it needs few cores. Every figure is from one run on a shared machine.

Every lost round had one cause, there and [on separate machines](full-size-runs.md), where it cost 26 of 1,500. The round was 10 to 18 s old on an aggregator that fell silent, and was waiting for
its upload deadline. So its successor was ready after second 18 of the slot, the last at which a retry could open. No round was lost to holds, to shedding or to the third node's crash.

| Seconds after the onset | Killed, before | Killed, now | Silent, before | Silent, now | The least that the design allows |
| --- | --- | --- | --- | --- | --- |
| Transactions commit again | 0.4 | Unchanged | 1.5 | Unchanged | Three round trips after a refusal, or after 1 s of silence |
| The lease ends, which aborts the old attempt in the same entry, and the successor has the study | 0.3 to 0.4 | 1.3 | 5.2 to 6.8 | 5.2 to 6.7 | One missed renewal, 0.5 s; the lease, 5 s |
| The first client arrives, and the retry is open | 1.0 to 1.1 | 1.9 to 2.1 | 6.2 to 7.4 | 5.4 to 6.7 | A lookup, a handshake and the opening: 0.3 s more |
| The last healthy client has joined | 1.2 to 1.4 | 2.3 | 6.9 to 7.8; with relays, after the window | 5.6 to 7.4 | The same |
| The reservation | 0.3 more | 0.4 to 0.6 more | 0.3 to 0.7 more | 0.2 to 0.4 more | Six round trips |

The column "Killed, now" is of a load with 80 full-size studies. A silent leader adds its election to the lease if that was renewed after the clock's last step.

## Changes

| Change | Its own gain |
| --- | --- |
| [Lookups beside a poll](bugs/retry-omits-hospitals-behind-a-silent-aggregator.md) | With relays, retries had 16 to 30 of 32 clients, and now all but the dropouts. The run admitted 100% of the patients instead of 97.8%. |
| A retry may take uploads until its slot ends, so it can open until second 21 | With the previous change, the leading site's loss cost 1 round instead of 4. One retry opened at second 19, and was on time. |
| [Rounds end without their silent clients](round-time.md), after about 10 s | No round is old enough at the onset to miss its retry: 0 instead of 1. |
| An upload that ends with the lease does not count as the link's speed | Four of 23 retries had run to their deadline, probably because a dropout had declared twice that wait. A test shows the mechanism, and no run has. |
| [A report of an exit only shortens the lease](bugs/returning-aggregator-ends-healthy-leases.md) | None. It costs a killed aggregator's studies 1 s. |

| Small load | f5860fec | With all but the fourth change |
| --- | --- | --- |
| Sites 0 and 1 cut off in turn, for 30 s each | 443 of 450 rounds; **failed** the transactions' limit | 450 of 450; passed |
| Relays, site 0 cut off for 65 s, and a third node paused for 6 s | 266 of 270; **failed** that limit and admission | 270 of 270; passed |

The machine was busier in the first column's runs, so their latencies show nothing. A run with relays and 80 full-size studies, a killed site and then a silent one, saturated the machine and was **invalid**.
It released all 320 rounds, one of them 1.2 s late.

## Rejected

| Option | Why |
| --- | --- |
| Peers report 2 s of silence too | Not built. It gains about 2 s, but an aggregator would lose all attempts to a stall of 3 s instead of 5. Virtual machines had up to 70% steal time. The later retry gains 3 s without that risk. |
| A retry may run into the next slot | Not built. It would release the rounds of studies that train until the deadline, but late, and every client would train twice in a row. |
| A long step of the group's clock extends the leases | Built, and removed. We expected healthy leases to expire in an outage of over 5 s. In four outages of 6 to 7 s none did, probably because renewals commit before the new leader's first step. |

## What stands in the way

**The workload's latency limits are still missed at full size.** They apply again 10 s after a fault has ended, and a returning site is not ready by then.

| Seconds after the restart | 80 studies, one machine | 150 studies, separate machines, at f5860fec |
| --- | --- | --- |
| The shards have recovered | 4 | 21 |
| The decision groups have | 9 | 38 |
| The leaders have returned | 14 | 47 |
| Transactions' p99 meanwhile, ms | 256 to 750 | 292 to 1,091 |

- **A transaction from the returned site takes 235 ms at the median while the leaders are elsewhere,** against 152. That is five round trips, and its p99 of 244 to 262 ms straddles the limit even at half the load.
- **Each returned node received 2.5 GB,** mostly the decision groups' snapshots, at a flat 60 to 77 MB/s. That is what one TCP connection carries at 40 ms with Linux's default send buffer of 4 MiB, and all
  transfers to a node share one. We inferred that from the rate, and could not test it: the benchmark's proxy has no window, and the machine no `netem`.
- **A budget of bandwidth would lengthen the catch-up, and more connections would take bandwidth from the log** on a link that is slower than these. Neither reaches 10 s, which needs 250 MB/s for each node. We built neither.
  The remaining options are a snapshot without the models that the receiver has, and a transaction of two commits.
- **Separate machines missed the limit without any fault,** with p99s of 260 to 1,961 ms in the first minute and up to 28% steal time on the leading machine.

A study whose clients train until the upload deadline still loses a round if its aggregator falls silent after about second 14 of the slot, and its retry has less training time from second 9 on.
