# A weight that was tied through a view trained as a frozen copy

Found by a model tester. With `self.decoder_weight = self.encoder.weight.t()`, the decoder's part of the gradient was missing.

**Cause.** Every tensor attribute counted as frozen, and the copy detached it.

**Fix.** A frozen tensor or another parameter whose addresses overlap a trainable parameter's is refused, because the study's digest would
fix its values. A view elsewhere, as in a list, trains on the caller's own objects.

**Cost.** Such a model must take the view in `forward`.

**Test.** `test_tensor_that_shares_memory_with_a_parameter_is_refused` and `test_view_of_a_parameter_in_a_list_follows_it`.
