# An evaluation round waited too long, or not at all, for an absent client

Found by a model that read the code, and by a model tester.

- **How it showed:** With a period of an hour, a departed client blocked the study for 20 days instead of one. If a new client
  joined while an earlier one was absent, the round was skipped after 2 minutes.
- **Cause:** The wait is measured in attempts, and their interval omitted the join window. The ledger has only the size of the largest roster.
- **Fix:** The interval includes `join_timeout`. A survivor of the latest version, or of an earlier one since the last skip, counts as
  absent until it joins. The first fix kept the earlier ones in the aggregator's memory, so a new aggregator forgot them. The ledger now
  keeps hashes of up to 20,000 of their names.
- **Cost:** Aggregators may read a version's survivors. A renamed client counts as absent for one evaluation round.
- **Test:** `TestWaitForAbsentClientsLastsAboutADay`, `TestEvaluationWaitsForAClientThatWasReplacedEarlier`,
  `TestNewAggregatorWaitsForAClientThatWasReplacedEarlier` and `TestNewClientDoesNotReplaceAnAbsentOne`.
