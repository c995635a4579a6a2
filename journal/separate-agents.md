# What a separate agent costs the service

## Problem

The benchmark's clients share one set of lookups and long polls for each hospital. A real agent shares nothing, and much of its
traffic grew with its studies. By the code:

- A study that was paused, or whose aggregator had died, called `GetStudy` about three times a second, and in the second case
  polled the dead address as often. A relay saved none of this.
- Every agent asked the ledger for a manifest every 2 s, and the daemon did so twice.
- A model of any size took `AwaitModel` and a download. Two overlapping transfers opened a second connection, for five minutes.

## What each change gained

One agent waited for 5 s, the length of a lease, in 50 studies whose aggregator refused connections
(`TestOneStudyPollsAnUnreachableAggregator`, one run each).

| Variant | Lookups | Polls of the dead address |
| --- | --- | --- |
| One `GetStudy` for each study | 769 | 819 |
| `LocateStudies`, at most every 500 ms | 10 | 497 |
| And a circuit breaker for each address | 10 | 108: two for each study, then one for each lookup |

Relays and ledger nodes batch with the same `Locator`, every 100 and 25 ms. So a hospital with a relay makes at most ten lookups a
second, whatever its agents and studies. The cost is up to 625 ms of batching before an agent learns of a new holder.

A relay's probe, which agents already sent every second, now carries its manifest's sequence. An agent with the same one skips 14
of 15 polls. It keeps the last, or a relay could withhold a revocation for ever. A new manifest reaches it up to 3 s later.

The next table has single runs of a copy of `workloads/separate_agents.json` with 200 agents, 10 hospitals, 100 studies and 90 s.
The 32 cores had a load average of 70 to 240. The generator's lag made every run invalid but the two marked, and the ledger's CPU
time varied by a factor of two between runs, so only large differences mean anything.

| Variant | Generator's peak descriptors | Aggregators' CPU s a round |
| --- | --- | --- |
| No relays, before | 4,048 | 0.45 |
| With batched lookups | 3,765 | 0.43 |
| With all changes | 2,397 | 0.26 |
| Relays, before | 3,541 | 0.097 |
| With batched lookups and skipped manifest polls | 2,811 | 0.070 |
| With all but the circuit breaker (passed) | 1,336 | 0.068 |
| Relays and shared agents, with batched lookups (passed) | 1,164 | 0.061 |

Three changes were measured only together: a model of up to 16 KiB is part of its announcement, uploads of up to 64 KiB wait briefly
for one connection, and idle connections to the ledger close after 2 s.

## A stall of the generator

With 2,000 agents, relays and 20 studies on an overloaded machine, the generator stalled for about 40 s and never recovered. Its
profile had 375 CPU s in `runtime.adjustsudogs`. In Go 1.26, shrinking the stack of a goroutine that waits for a mutex walks that
mutex's later waiters, so a collection is quadratic in their number. The most contended mutex was the one that each `sync.Pool` takes
after a collection, and each agent had its own Connect client, with pools, for its relay. Agents now share that client, as they do
an aggregator's.

The next run had 20 s in that function, though its profile lost 184 s of samples. It collapsed too. Before time zero, relays were silent
for over 1.5 s, agents bypassed them, and the generator then exhausted its 20,000 descriptors. Only a run with 4 studies had all rounds on
time, with 11,205 descriptors, and its lag of 838 ms made it invalid. So none of these runs shows that the full workload passes.

## Considered and not built

- **Caching locations.** A stale answer names the former holder, and the agent would cancel its attempt at the current one. A batch
  that starts after its callers have arrived is linearizable, and bounds the rate as well.
- **A long poll for changes of location.** It would remove the delay and a paused study's two calls a second, but needs subscriptions
  at three levels.
- **One long poll for all of an agent's attempts.** `AwaitAttempt` is one call for each round, like the join and the upload. Only a
  study with a period above 60 s adds idle calls, one a minute.

## What still grows

An agent verifies each other client's key once a day. In one generator, 2,000 agents make that 4 million verifications, so the
workload starts its studies over four periods. The daemon also reads each running study's approval file four times a second.
