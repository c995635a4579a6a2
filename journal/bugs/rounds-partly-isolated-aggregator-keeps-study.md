# An aggregator that only some hospitals reached kept its study

Found by a model tester.

- **How it showed:** No round ran for 160 s beside an idle aggregator that all hospitals reached.
- **Cause:** A call from any client of any study counted as progress.
- **Fix:** Calls count for their own study, and 70 s of attempts that lack clients are a stall.
- **Cost:** A study that lacks clients everywhere moves between aggregators, in the end every 10 minutes.
- **Test:** `TestPartlyIsolatedAggregatorGivesItsStudyUp`, `TestClientCallsAndRefusedRostersReachTheStallDetector` and `TestStallDetector`.
