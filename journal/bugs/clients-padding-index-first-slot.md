# `padding_idx` of a derived table applied only to a batch's first patient

Found by a model tester. The padding row of `embedding(codes, 2 * weight, padding_idx)` was trained, and one patient moved the sum by 8 clip
norms.

**Cause.** vmap concatenates the slots' tables without offsetting `padding_idx`. Synthetic indexes were only 0 and 1.

**Fix.** The handler looks the values up without `padding_idx`, and detaches the padded positions.

**Cost.** One more elementwise operation.

**Test.** `test_batched_operation_matches_plain_call[embedding]`.
