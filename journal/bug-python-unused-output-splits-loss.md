# With rows of varying shape, an unused output changed the loss

Found by a model tester. A model returned attention weights beside its logits, and the released step had cosine 0.18 with the right one.

**Cause.** If any output could not be concatenated, the loss function received each row alone, which cancels class weights. The other outputs were always
concatenated along their first dimension.

**Fix.** Each tensor is joined separately, along the dimension that grew in the existing synthetic calls. One that cannot be joined is replaced by an object that
detects any use. Only a use makes the loss the mean of the rows' losses, with a warning.

A second model tester found three gaps. A value that is equal in all rows and in two synthetic calls, such as a temperature, is now passed once. A single
value of `row_counts` gets a second synthetic call. A tensor with several elements for each row in its row dimension is not joined, because their order is unknown.

Two more found errors in those changes and in their fixes. A list of rows or time steps now keeps its type, and splits the loss only if an element is used. A
reshaped view of a tensor with one entry for each row is joined. Two guesses gave wrong steps without a warning, and were deleted: that a whole number other than 0
is a constant, and that an output which does not grow with the rows comes from a model that takes one row. Both now split the loss.

**Open.** That mean is wrong for a loss that sums, weighs or compares the rows of such a tensor, or reads what `forward` stored. Joining them needs a padding value and a
mask, which only the caller knows. No item may be read before joining, so it cannot be refused: the same arguments give the exact step if the rows' shapes are equal,
or if the loss is a mean over rows.

**Tests.** `test_concatenation.py`, in which six are expected to fail. One shows that an unused NumPy array splits the loss, because its use cannot be detected.
