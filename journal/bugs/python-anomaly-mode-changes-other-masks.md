# Under anomaly detection, one NaN changed other patients' dropout masks

Found by a model tester. One patient moved the sum by 9.5 clip norms.

**Cause.** The batch's backward pass raised an error, which was taken for a lack of memory. The loop then recomputed the batch with other
masks.

**Fix.** Nothing is batched under anomaly detection, and a batch is never recomputed.

**Cost.** A batch that runs out of memory ends `train_model`.

**Test.** `test_anomaly_detection_does_not_couple_patients` and `test_batch_that_runs_out_of_memory_is_not_recomputed_with_other_masks`.
