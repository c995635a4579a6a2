# An aggregator without clients attracted healthy studies

Found by a model tester.

- **How it showed:** An aggregator that no client reached gave its study up after 70 s. Six healthy studies then moved to it, and stalled. Four returned
  to it within 4 s of leaving.
- **Cause:** It was now the least loaded, and it deferred moves only after the second stall of one study.
- **Fix:** The first stall defers moves too. Any release ends that, and so does the study's return in the same round, which shows that it lacks clients
  everywhere. Clients call only an aggregator that has their study, so after 10 minutes it accepts moves until a study arrives, and then defers them again.
- **Cost:** While the fault lasts, about one study stalls for 70 s every 11 minutes, as does a study without an aggregator that is assigned to it. A healthy aggregator
  that releases no round gets no study for up to 10 minutes after one has lost its trainers.
- **Still open:** That stall. Without a study, an aggregator gets no client's call whether or not the fault has ended, and the ledger's probes
  take another route. Deferring moves until the next release was built. It failed `TestAggregatorWithoutClientsStallsOneStudyPerDeferral`: no study
  moved there again, so each passing fault or stopped study would retire a healthy aggregator. A shorter timeout
  would do the same where trainers pause between rounds. A fix needs clients to probe aggregators that do not hold their study, which is a new
  protocol. `TestAggregatorWithoutClientsAcceptsNoMove` is expected to fail.
- **Test:** `TestFirstClientStallDefersMovesUntilItIsExplained` and `TestAggregatorWithoutClientsStallsOneStudyPerDeferral`.
