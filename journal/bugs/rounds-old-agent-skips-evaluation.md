# An agent of version 2 without the ledger could cause a skip

Found by a model that read the code.

- **How it showed:** In no run of the real system. An evaluation round was skipped, uncharged, if such agents left under three hospitals with
  patients for 2 minutes.
- **Cause:** While its lookup of policies fails, that agent sends the join of a hospital without patients. The aggregator probes the shards,
  which shows their outage, but not a fault of the agent's own route.
- **Fix:** Later agents set `has_no_evaluation_patient`. An empty join without it counts as an absent client.
- **Cost:** A skip can take about a day while an earlier agent has no evaluation patient.
- **Test:** `TestOldAgentWithoutLedgerSkipsNoEvaluation`, `TestSkipRequiresEveryShardAndConfirmedEmptyLists` and `TestJoinConfirmsOnlyAnEmptyEvaluationList`.
