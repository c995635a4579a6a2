# A dashboard showed a lost study's figures after a restore

Found by a model tester. A new study had the name of one that the restore had lost. A running dashboard showed the lost one's round count, patients and model time.

**Cause.** The dashboard cached each study's history by name for good.

**Fix.** It reads the history again if the specification or owner differs, or the round or latest version has fallen.

**Test.** `TestHistoryOfALostStudyIsDiscarded`.
