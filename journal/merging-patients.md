# Merging two tokens of one person

## Problem

Two tokens of one person had two allowances, and nothing could join them. They are usually on different shards, may have
different Rényi orders, may both be held by a running round, and agents of the first release cache their indexes for good.

## Decisions

**The duplicate is denied, not aliased.** Resolving it to the kept index would keep its records in use. But a client that has
both tokens would clip two gradients for one charge, and every cache of tokens and indexes relies on their being permanent.
Rewriting cohorts in the aggregator would put the merge table on every round's path. Denial needs no change outside the shard.
Its price is that a hospital must file the records under the kept token.

**A merge is prior spend.** A shard already had a state with no balance that also absorbs refunds: unbounded prior spend. A
duplicate is in it for good, and the kept token until the merge finishes, so a reservation has no new check. But one such patient
made every refund on the shard unpack and intersect its set. That patient cannot be in a later hold, so now only earlier holds
are checked. In `BenchmarkRoundBesideDuplicates` a round makes 45 allocations of 618 kB with no duplicate and with
10,000, against 64 of 741 kB when every hold is checked. Its time varied from 0.4 to 2.1 ms in every variant on a busy machine,
so no difference in time was resolved.

**The catalog decides.** With commands on the two shards alone, concurrent merges of A into B and of B into A either close both
tokens or need a cancellation that is safe against delayed commands. A fixed order of tokens avoids cycles, but takes the choice
of the kept token from the operator. The catalog lists each person's tokens, their count versions the shards' states, and every
later step is an idempotent function of that list. A chain of merges is recomputed from each token's own spend.

**The merge waits for holds.** Charging a hold in full would finish at once, but a round with both tokens could then commit after
the acknowledgement. An interrupted merge leaves the person denied, which is safe. No background task resumes it.

**The sum of the two spends is not a bound.** That was the first design. A shared Gaussian release costs 4c, and the tokens were
charged 2c. Two hospitals that serve one study make this the usual case. For studies the statements give the bound. With
sampling no multiple of c is one: at order 2 the pair's moment has the term q⁴ exp(4/z²), and c only q² exp(1/z²). So the
study's own parameters are used. For direct transactions, charging twice the smaller total would report overspends that never
happened, so the merge searches the access log. A transaction's record has its cost and whether it was sampled, but not its
mechanism, so a shared sampled one exhausts the person.

## Checks

| Check | Result |
| --- | --- |
| The simulation with merges, 200 seeds. Its account computes each person's true spend from the commits. | 1,371 acknowledged calls, repeats included, and 795 later charges, with no violation |
| Three seeded defects: no wait for holds, half the overlap, no forwarding of withdrawals | Each is reported by seed 1 or 2 |
| The acceptance run on real processes, 2 minutes with 13 fault scenarios | 40 merges among 335 rounds and 6,052 committed transactions, with no violation |
| Six agents of the first release with cached indexes, merged during round 4 | Rounds 5 to 8 admitted only the kept token. The person was charged 2.4 for four shared rounds of 0.15. |
