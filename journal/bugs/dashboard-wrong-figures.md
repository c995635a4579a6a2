# The dashboard showed wrong and stale figures

Found by a model tester. A stopped study lowered the exhausted patients from 27,763 to 48, and an unapproved one moved the forecast from now to hours. Counts stayed partial for 30 s after shards recovered, and a lost quorum reported healthy aggregators as down.

**Cause.** The threshold was the cost of the cheapest study, whether or not it could charge anyone. A partial scan was cached like a complete one. A group without a leader reports no leases.

**Fix.** Running studies precede paused and ended ones, and those that have released a round precede the others. A partial scan is repeated when a shard regains a leader, or after 5 s. The aggregator warning needs a leader in every decision group.

**Cost.** A new study affects the count only from its first release, unless no other running study has one.

**Tests.** `TestUnapprovedAndStoppedStudiesChangeNoCountOrForecast`, `TestAllowanceIsCompleteOnceShardsRecover` and `TestLostQuorumDoesNotReportAggregatorsAsDown`.
