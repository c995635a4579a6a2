# An evaluation round waited too long, or not at all, for an absent client

Found by a model that read the code, and by a model tester.

- **How it showed:** With a period of an hour, a departed client blocked the study for 20 days instead of one. If a new client
  joined while an earlier one was absent, the round was skipped after 2 minutes.
- **Cause:** The wait is measured in attempts, and their interval omitted the join window. The ledger has only the size of the largest roster.
- **Fix:** The interval includes `join_timeout`. A survivor of the latest version, or of a round that this aggregator committed since its
  last skip, counts as absent until it joins.
- **Still open:** After a change of aggregator, a client that was replaced before the latest version is forgotten. The ledger deletes
  survivors with their version, so a fix needs a new replicated list of a study's clients. `TestNewAggregatorWaitsForAClientThatWasReplacedEarlier`
  is expected to fail.
- **Cost:** Aggregators may read a version's survivors. A renamed client counts as absent for one evaluation round.
- **Test:** `TestWaitForAbsentClientsLastsAboutADay`, `TestEvaluationWaitsForAClientThatWasReplacedEarlier` and `TestNewClientDoesNotReplaceAnAbsentOne`.
