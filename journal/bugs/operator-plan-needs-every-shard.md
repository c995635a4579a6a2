# The operator's `study plan` failed while one shard was down

Found by a model tester.

**Cause.** Its forecast reads every shard, and its error discarded the whole plan.

**Fix.** The plan is printed with the shard's error instead of the forecast (`forecast_error` in JSON). Counts of the other shards alone would be too low, so none are given.
It still retries the first unavailable shard for 30 s.

**Test.** `TestPlanOmitsOnlyTheForecastWhileAShardIsDown`.
