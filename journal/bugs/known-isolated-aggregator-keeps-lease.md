# An aggregator cut off from trustees or clients kept its studies

Found by a model tester.

- **How it showed:** No round ran for 100 s beside an idle aggregator that reached everyone.
- **Cause:** A lease was renewed whatever the runners achieved.
- **Fix:** A renewal names the stalled studies, and the group moves each to the next aggregator in a cycle.
- **Cost:** An aggregator passes its idle studies on, at most every 70 s and in the end every 10 minutes.
- **Test:** `TestStallDetector`, `TestAggregatorThatCannotUnmaskGivesItsStudyUp` and `TestStalledStudyVisitsEveryAggregator`.
