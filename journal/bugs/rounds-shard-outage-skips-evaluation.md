# A shard's outage skipped an evaluation

Found by a model tester.

- **How it showed:** With the shard down for 15 s, a study completed without its only evaluation.
- **Cause:** An agent whose policy lookup failed joined without patients, like one that has none.
- **Fix:** An agent does not join an evaluation attempt if it can name nobody while a lookup or a hold is pending. For older agents, an attempt counts
  toward a skip only if every shard answers the aggregator.
- **Cost:** Such an attempt waits for its join timeout.
- **Test:** `TestEvaluationFailsIfAllItsPatientsAwaitALookup` and `TestLongOutageWithOldAgentsSkipsNoEvaluation`.
