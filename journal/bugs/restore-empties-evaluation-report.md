# A restore emptied an evaluation's report

Found by a model tester.

- **How it showed:** After a restore, `pomona study results` succeeded and printed no figure for a version that the restore had recovered.
  That included the last version of a complete study, which is the one that evaluates by default.
- **Cause:** The report was staged with the kind of the weights beside it. So the archive's log omitted it, and the archived model has no report.
  The restored group served the empty placeholder, which is a valid message.
- **Fix:** The report is staged as a value that the log keeps.
- **A second cause:** Between snapshots, only a study's latest version was archived, once a minute. A restore therefore lost a pinned or evaluated
  version of the last 10 minutes, and its report with it.
- **Its fix:** The leader writes each pinned version to `pinned-EPOCH`. A snapshot records each study's latest version, and the object is pruned once
  the older kept snapshot covers it. Keeping every model until then would have needed no second collection, but 20 models of each study instead of 2.
- **Tests:** `TestRestoreKeepsEvaluations`, `TestPinnedModelIsKeptUntilBothSnapshotsCoverIt`.
