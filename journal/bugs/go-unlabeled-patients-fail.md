# `AddEvaluations` counted a patient without rows as failed

Found by a model reading the code, after [the same bug in Python](python-unlabeled-patients-fail.md). If most patients fail, `Run` ends with `ErrTrainerFailing`.

**Cause.** An empty result was treated like a gradient of the wrong length.

**Fix.** It is added, as by `AddEvaluation`, and a warning counts such patients. A rehearsal still needs rows.

**Test.** `TestPatientWithoutRowsFailsOnlyARehearsal`.
