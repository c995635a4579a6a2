# No alert fired without a quorum of trustees

A lead of a model tester, which a test confirmed. `status` already failed, as `TestStatusFailsWheneverRoundsCannotRun` shows.

**Cause.** Only `PomonaProcessDown` covered trustees, and the operator does not scrape the hospitals' processes.

**Fix.** `PomonaTrusteeQuorumLost` fires for an aggregator whose attempts fail for that reason while it releases nothing.

**Test.** `processes` in deploy/alerts_test.yml.
