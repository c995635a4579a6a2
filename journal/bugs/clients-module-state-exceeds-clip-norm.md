# State in a module reached later patients

Found by a model tester. A model kept a running maximum in a dictionary, and one patient moved the released sum by 25 clip norms.

**Cause.** The snapshot copied only a module's direct attributes, and its containers shallowly.

**Fix.** The loop saves everything that the model and the loss function reach, including closures, class attributes and the program's
globals, and restores it after each call. A batch runs a trace, which has no state. An iterator that cannot be reset is refused.

**Cost.** About 0.2 ms for each patient in the loop, and one more copy of the model's tensors.

**Test.** `test_state_is_restored_for_each_patient`.
