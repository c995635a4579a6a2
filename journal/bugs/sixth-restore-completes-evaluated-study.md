# A restore completed a study with evaluations early

Found by a model tester, before release. `--unrecorded-rounds 6` discarded all 10 rounds of a study, and the report said 6.

**Cause.** The restore assumed that every evaluation round of the gap was skipped, also where the operator had stated the count, and
reported only the charged rounds.

**Fix.** The stated count includes skipped rounds. For a study with a period, the gap's duration bounds the skips, each of which takes two
minutes. `skipped_round_count` is the number of rounds that studies pass over.

**Cost.** None.

**Test.** `TestRestorePassesOverTheReportedRoundsOfAnEvaluatedStudy` and `TestGapDurationBoundsSkippedEvaluations`.
