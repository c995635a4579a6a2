# The alerts missed two outages

Found by a model tester. No critical alert was raised with every ledger node down, or with no aggregator and one partitioned replica.

**Cause.** A failed scrape removes a target's series, so the quorum rule had nothing to compare. A partitioned replica keeps reporting its last leases.

**Fix.** `PomonaQuorumLost` takes the list of groups from the last day. `PomonaNoAggregator` reads only the leader.

**Cost.** A deployment that is shut down on purpose alerts for a day. After that, only `PomonaProcessDown` remains.

**Tests.** `outages` in deploy/alerts_test.yml.
