# One patient moved the released count by the whole cohort

Found by a model tester. With the documented `open_study` loop and a rare condition, a hospital of 5,000 patients added 1 to the count if one patient had the
condition, and 5,000 if none had. The researcher could read that from the model.

**Cause.** The package reported the skipped patients as failed if the loop had added anybody, and otherwise as zero gradients.

**Fix.** It always sends `add_skipped`, and the agent's [table](../patient-outcomes.md) leaves them out of both counts. A Go trainer's skipped patients are no failures either.
The new test also showed that `AddGradients` after `OmitPatients` computed the omitted patients, and dropped out. It now computes only the unfinished ones.

**Test.** `test_neighbors.py`, and `TestPatientsEffectDependsOnlyOnTheirOwnOutcome`.
