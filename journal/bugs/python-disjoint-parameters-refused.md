# Disjoint blocks of one matrix were refused as sharing memory

Found by a model tester. Two parameters were column blocks of a fused projection.

**Cause.** The check compared address ranges, and ignored strides.

**Fix.** `numpy.shares_memory` decides if the ranges overlap, and the message also names `clone()`.

**Test.** `test_disjoint_blocks_of_one_matrix_are_separate_parameters`.
