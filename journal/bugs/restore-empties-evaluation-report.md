# A restore emptied an evaluation's report

Found by a model tester.

- **How it showed:** After a restore, `pomona study results` succeeded and printed no figure for a version that the restore had recovered.
  That included the last version of a complete study, which is the one that evaluates by default.
- **Cause:** The report was staged with the kind of the weights beside it. So the archive's log omitted it, and the archived model has no report.
  The restored group served the empty placeholder, which is a valid message.
- **Fix:** The report is staged as a value that the log keeps.
- **Still open:** Between snapshots, only a study's latest version is archived, once a minute. A restore therefore loses a pinned or evaluated
  version of the last 10 minutes, and its report with it. The archiver would have to write each pinned version, and keep it until two snapshots have it.
- **Test:** `TestRestoreKeepsEvaluations`. Its subtest `PinnedVersions` is the expected failure.
