# `example_item` hid a table's dtype

Found by a model tester. A float64 table passed the checks with a float32 example, and every patient was charged for a zero gradient.

**Cause.** The model was checked with the example's layout, and ran on the table's.

**Fix.** A table's own layout is always used. The example supplies only values, in the table's dtypes.

**Cost.** None.

**Test.** `test_example_item_does_not_hide_the_dtype_of_a_table` and `test_table_is_checked_with_its_own_shapes`.
