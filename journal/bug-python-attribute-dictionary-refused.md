# A model that returned a dictionary with attribute access was refused

Found by a model tester, as a regression of c4bc547. `train_model` raised `KeyError: 'ndim'` before joining.

**Cause.** The search for row indexes read `ndim` of any output, which ran the dictionary's `__getattr__`.

**Fix.** It reads that only of a tensor (`test_output_dictionary_with_attribute_access_is_accepted`).

**Open.** A second model tester found that such an output, like any mapping that PyTorch's `tree_flatten` does not know, is not joined over rows of varying shape.
With class weights, a step of norm 88 was wrong by 204, with a warning. An item that has such a mapping is refused before joining.
Splitting it by key is untried. Rebuilding it needs its constructor's signature and its other attributes, and the search for used placeholders would not enter it.
`test_rows_in_a_custom_mapping_are_concatenated` and `test_item_with_a_custom_mapping_is_accepted` are expected to fail.
