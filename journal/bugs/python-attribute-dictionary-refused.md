# A model that returned a dictionary with attribute access was refused

Found by a model tester, as a regression of c4bc547. `train_model` raised `KeyError: 'ndim'` before joining.

**Cause.** The search for row indexes read `ndim` of any output, which ran the dictionary's `__getattr__`.

**Fix.** It reads that only of a tensor (`test_output_dictionary_with_attribute_access_is_accepted`).

**Open.** A second model tester found that such an output, like any mapping that PyTorch's `tree_flatten` does not know, is not joined over rows of varying shape.
With class weights, a step of norm 88 was wrong by 204, with a warning. The `KeyError` had hidden that for attribute dictionaries, but also refused those that train correctly.
It cannot be refused, because no item's shape is read before joining. An item that has a custom mapping is refused.
With rows of one shape, an evaluation's loss counts its unlabeled rows, and it is not copied before the loss function can modify it.
`test_rows_in_a_custom_mapping_are_concatenated`, `test_item_with_a_custom_mapping_is_accepted` and
`test_evaluation_omits_unlabeled_rows_of_a_custom_mapping[True]` are expected to fail.

**Two failed attempts**, both undone:

- d202e4f joined a flat mapping by key. Training was then right, but a third tester found that an evaluation counted unlabeled rows: a loss of 0.487 instead of 0.755, without a warning.
- aff6c4f evaluated such a patient's rows one at a time. A fourth tester found that an unused mapping then halved a regression's loss, that class weights were lost,
  and that a mapping beside the logits still counted unlabeled rows.

Registering these types with `tree_flatten`, which would affect the caller's whole process, is untried.
