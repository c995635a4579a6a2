# An agent of version 2 without the ledger can cause a skip

Found by a model that read the code. Open.

- **How it showed:** In no run of the real system. An evaluation round is skipped, uncharged, if such agents leave under three hospitals with
  patients for 2 minutes.
- **Cause:** While its lookup of policies fails, that agent joins without patients. The aggregator probes the shards, which shows their outage,
  but not a fault of the agent's own route.
- **Why it is open:** The join equals that of a hospital without patients, so the aggregator alone cannot tell them apart. A new field in `JoinRequest`
  could mark later agents, and an unmarked empty join could count as absent. Each justified skip would then take a day while an earlier agent
  takes part. That has not been built.
- **Test:** `TestOldAgentWithoutLedgerSkipsNoEvaluation`, which is expected to fail.
