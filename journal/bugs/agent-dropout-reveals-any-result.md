# A hospital whose patients all failed dropped out

Found by a model tester. When all 200 evaluated patients had a NaN loss, the hospital dropped out five times, its program ended and the study stalled. With one finite loss it uploaded,
so the dropout answered a question about the records without noise or a charge.

**Cause.** The package reported a NaN loss as a failure, and the agent dropped out if every patient failed before the first upload.

**Fix.** The package sends those rows, and the agent's check is deleted, because weights can also decide which calls raise. A broken program now
[costs its patients three rounds](../patient-outcomes.md#cost).

**Test.** `TestWeightsCannotDecideADropout`, and `TestPatientsEffectDependsOnlyOnTheirOwnOutcome`.
