# An aggregator that no client reached stalled a running study for 70 s

- **Found by:** a model tester. It was a known issue, with a test that was expected to fail.
- **How it showed:** With a period of 5 s, the next release came 71 s after the aggregator's port began to reset connections, and 75 s after it fell silent.
- **Cause:** A waiting client calls only once a minute, so the aggregator waited longer than that for a call.
- **Fix:** It also gives a study up if an attempt has been due for 10 s without a waiting client. Both faults now take 16 s, in one run each. A dead poll opens one attempt, which nobody joins.
  The rule applies once in each round, and its time starts again after an outage of the decision group.
- **Rejected:** 10 s without a call, which would move a study between any two rounds for which its clients do not poll. Reports from clients through the ledger, which need a new command, and a rule for hospitals that disagree.
- **Cost:** A study whose trainers have all stopped visits each aggregator once, for 10 s instead of 70.
- **What remains:** A study's first round still waits 70 s. Its aggregator sees the same as if the trainers had not started, which is usual, and each such move stops the balancing toward one aggregator.
  `TestAggregatorWithoutClientsGivesItsStudyUpWithinALease` shows that, and is expected to fail.
- **Test:** `TestStudyMovesSoonAfterAnAttemptIsDueWithoutAClient`.
