# A round's noise exceeded the bound of `study plan`

Found by a model tester.

- **How it showed:** With three of four clients the deviation was 3.46, where the plan said 2.85.
- **Cause:** The plan assumed a full roster, spread evenly.
- **Fix:** It also prints the maximum over all rosters that the study accepts.
- **Cost:** None.
- **Test:** `TestMaxDeviationBoundsEveryRoster`.
