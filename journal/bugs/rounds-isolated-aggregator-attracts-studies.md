# An aggregator without clients attracted healthy studies

Found by a model tester.

- **How it showed:** An aggregator that no client reached gave its study up after 70 s. Six healthy studies then moved to it, and stalled. Four returned
  to it within 4 s of leaving.
- **Cause:** It was now the least loaded, and it deferred moves only after the second stall of one study.
- **Fix:** The first stall defers moves too. Any release ends that, and so does the study's return in the same round, which shows that it lacks clients
  everywhere. Clients call only an aggregator that has their study, so after 10 minutes it accepts moves until a study arrives, and then defers them again.
- **Cost of that fix:** While the fault lasted, about one study stalled for 70 s every 11 minutes. Without a study, an aggregator got no client's call whether or not
  the fault had ended. Deferring moves until the next release was built, and rejected: each passing fault or stopped study would retire a healthy aggregator.
- **Second fix:** Clients now [probe such an aggregator](../aggregator-failover.md#an-aggregator-that-no-client-can-reach), and it defers moves until one has reached it.
  One that only a few hospitals reach still stalls a study every 11 minutes.
- **Test:** `TestFirstClientStallDefersMovesUntilItIsExplained`, `TestAggregatorWithoutClientsAcceptsNoMove` and `TestAggregatorWithTooFewClientsStallsOneStudyPerDeferral`.
