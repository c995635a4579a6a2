# A model that returned a dictionary with attribute access was refused

Found by a model tester, as a regression of c4bc547. `train_model` raised `KeyError: 'ndim'` before joining.

**Cause.** The search for row indexes read `ndim` of any output, which ran the dictionary's `__getattr__`.

**Fix.** It reads that only of a tensor (`test_output_dictionary_with_attribute_access_is_accepted`).

A second model tester found that such an output, like any mapping that PyTorch's `tree_flatten` does not know, was not joined over rows of varying shape.
With class weights, a step of norm 88 was wrong by 204, with a warning. A flat subclass of `dict` or `UserDict` is now joined by key, if it has no other attribute
and its constructor stores the joined entries unchanged (`test_rows_in_a_custom_mapping_are_concatenated`).

**Open.** Any other mapping still splits the loss. It cannot be refused, because no item's shape is read before joining. An item that has a custom mapping is refused.
Registering these types with `tree_flatten`, which would affect the caller's whole process, is untried.
`test_unused_ragged_value_in_a_custom_mapping_is_ignored` and `test_item_with_a_custom_mapping_is_accepted` are expected to fail.

**Evaluation.** A third tester found that the join made a loss count unlabeled rows: 0.487 instead of 0.755. Such a patient's rows again reach the loss function one at a time.
With rows of one shape that error is older and remains open, and the mapping is not copied before the loss function can modify it. Rebuilding it with the labeled rows is untried.
`test_evaluation_omits_unlabeled_rows_of_a_custom_mapping` is expected to fail for padded rows.
