# A write after `contiguous()` changed a column-major record

- **Found by:** a model tester.
- **How it showed:** A loss subtracted in place from `rows.contiguous()`, and then used `rows` again. For column-major rows, which pandas gives, the gradient differed from a plain loop's.
- **Cause:** Each call got a contiguous copy, for which `contiguous()` returns the tensor itself. `reshape` and `flatten` had the same fault, and a transposed tensor the opposite one.
- **Fix:** A copy keeps the order of its tensor's dimensions, and has a gap wherever the tensor has one. The patients of a layout are grouped by those strides, and each group has a trace of the example with them.
  A patient's strides, and so their plan, do not depend on the size of the table that they view.
- **Rejected:** Computing every such patient alone, which would make programs that read pandas frames late. Copying the strides themselves, which allocates the whole table for each patient.
- **A second rule:** `view` raises for some strides. A program whose examples are contiguous would pass every check, and then fail for all of its patients, who would be charged. So a call that raises `RuntimeError`
  for a patient with such strides is repeated with contiguous tensors, as before.
- **Cost:** One more plan at the start for each further pattern of strides, and nothing in a batched round. A patient with such strides who is computed alone and raises takes two calls.
- **Tests:** `test_contiguous_copies_a_column_major_record` and `test_view_that_the_examples_accept_fails_for_no_strides`.
- **A regression of the fix:** A model tester found that a stride of 0 sorted as the innermost dimension, so a result computed from an expanded tensor was column-major. The order now comes from `empty_like`. `test_result_of_an_expanded_record_is_row_major` shows it.
