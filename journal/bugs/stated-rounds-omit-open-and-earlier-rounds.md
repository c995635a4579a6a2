# A restore with true bounds charged nobody for some rounds

A model tester found both cases on real processes. Version 4 has them too.

- A backup was taken while clients joined a study's last round. After the loss of every location, a restore with `--unrecorded-rounds 100` lowered a patient's spend from 0.318 of the allowance to 0. The patient then spent 1.15 allowances.
- One flipped bit ended a shard's log 9 s before its decision group's, and a study completed in between. The spend fell from 0.424 to 0.001.

**Cause.** The restore priced the stated rounds from the decision group's view: only those after the current round, and none for an ended study. It left an open round to the shards' holds.
That is right for a complete archive, in which a round without a hold has had no effect. With a gap, a shard can lack the open round's hold, and the holds of rounds that the decision group has long ended.

**Fix.** The skipped rounds are as before. The charge is now that of the costliest range of the stated length that a shard can lack. It includes an open round, and the study's rounds since the earliest shard's end, but no more of those than a shard has unsettled decisions.

**What failed.** The first version went back by the whole stated count if the study's latest charge was recent. A second model tester restored one intact backup with a study at round 18 of 20 and a bound of 20:
every patient was charged 84.8% instead of 8.5%.

**Rejected.** Pricing every ended study charges years of them again. The queued decisions have the exact costs, but a snapshot discards them. A shard's count of a study's rounds needs no clock,
but is lower for good if the study has once had no patient there. So the rule compares times, with a margin of the study's `upload_timeout` and 5 minutes.

**Cost.** If a shard has unsettled decisions, as under load, the rounds of that margin can be charged again, within the stated count. An open round is charged to everyone, and twice to those whom it held.
The rule misses a study only if its last attempt took over 5 minutes longer than its timeouts allow, or the nodes' clocks differ by as much.
By a model tester's reading, the same holds if a shard's last readable entry was archived over 5 minutes after it was applied, because its time is that of the archive. Nobody has reproduced that.

Test: `TestStatedRoundsCoverWhatAShardLacks`.
