# Two concurrent removals left the ledger without a location

- **Found by:** a model tester.
- **How it showed:** Both failed with "the settings are unchanged", and every enrollment and round failed for good.
- **Cause:** Each call deleted its location's marker before the commit, and nothing ordered the calls.
- **Fix:** The catalog has one pending change at a time, and a marker is deleted only after the removal is committed. [The design](../location-changes.md) has the rejected options and the cost.
- **Test:** `TestSecondRemovalAtAnyCommitOfTheFirstLosesNothing`, `TestOverlappingAndInterruptedChangesLeaveWorkingLocations`, and `DEFECT_CHANGE_DELETES_MARKER_BEFORE_COMMIT`.
