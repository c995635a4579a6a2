# An idle runner never released the round that another aggregator left

Found by a model tester.

- **How it showed:** A paused aggregator got its study back with a charged round, and kept waiting for clients. A runner could also keep collecting
  uploads for an expired attempt.
- **Cause:** A renewal did not show that the study had been away.
- **Fix:** From cluster version 3 a study has an `assignment_number`, and a runner restarts when it changes.
- **Cost:** The new runner reads the model again.
- **Test:** `TestAssignmentNumberChangesWhenAStudyReturns` and `TestRunnerEndsWhenItsStudyWasLostAndReturned`.
