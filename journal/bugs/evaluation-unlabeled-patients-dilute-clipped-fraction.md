# Unlabeled patients counted as unclipped

Found by a model tester. With 80% of the patients unlabeled and all others clipped, `clipped_fraction` was 0.20.

**Cause.** `encodeBlock` used the gradient's norm, here 0, before it looked for a row.

**Fix.** A patient without rows has a zero vector, and the agent counts them as skipped.

**Test.** `TestFiguresWeighEachPatientOnce`, which had expected the diluted value.
