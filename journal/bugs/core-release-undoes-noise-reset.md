# A release undid a reset of the noise check

Found by a model tester.

- **How it showed:** `study resume --allow-noisy-rounds=false` between a commit and its release was lost, and the next round was charged and rejected.
- **Cause:** The release overwrote `noise_check` with a value from before the reset.
- **Fix:** From cluster version 3, a reset after a round's commit outlasts its release, which also does not pause a study that now allows noisy
  rounds.
- **Cost:** None.
- **Test:** `TestReleaseKeepsANoiseSettingThatFollowedItsCommit`.
