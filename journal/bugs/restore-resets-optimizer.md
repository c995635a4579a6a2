# A restore after an evaluation or a pin reset the study's optimizer

- **Found by:** a model tester.
- **How it showed:** A study with momentum 0.9 evaluated at round 10, and the ledger was lost at round 12. It continued from version 10, and its next step was 0.98 gradients instead of 6.5.
- **Cause:** [Archiving pinned versions](restore-loses-pin-or-shown-result.md) made them the newest readable ones, from which a restore continues. Their objects have only weights.
- **Fix:** A latest version that is pinned is archived with its optimizer state at once, instead of after a minute.
- **Rejected:** Adding the state to the pinned object. The next release deletes the state during the read, and the retry would write other bytes under the same names, so a location could mix their parts and lose an acknowledged pin.
  A pin would also wait for up to three times the bytes.
- **Cost:** One more model with its state for each evaluation or pin, at most one a second for a study. Not measured.
- **Open:** The leader looks once a second, and the state of an earlier version is gone. So the optimizer still starts again after a pin of an earlier version that is newer than the minute's model, and sometimes with rounds of about a second.
  The tester's case has such rounds, and kept the state in three of four runs.
- **Tests:** `TestPinnedLatestVersionIsArchivedWithItsOptimizerStateAtOnce`. `TestRestoreFromAnEarlierPinnedVersionKeepsTheOptimizer` is expected to fail.
