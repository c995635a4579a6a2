# With rows of varying shape, an unused output changed the loss

Found by a model tester. A model returned attention weights beside its logits, and the released step had cosine 0.18 with the right one.

**Cause.** If any output could not be concatenated, the loss function received each row alone, which cancels class weights. The other outputs were always
concatenated along their first dimension.

**Fix.** Each tensor is joined separately, along the dimension that grew in the existing synthetic calls. One that cannot be joined is replaced by an object that
detects any use. Only a use makes the loss the mean of the rows' losses, with a warning.

A second model tester found three gaps. A value that is equal in all rows and in two synthetic calls, such as a temperature, is now passed once. A single
value of `row_counts` gets a second synthetic call. A tensor with several elements for each row in its row dimension is not joined, because their order is unknown.

A third found four errors in those changes. With `row_counts=[1]`, a shape of the second call now counts only if it doubles the first's. A list that grows with the
rows splits the loss only if it is used. A reshaped view of a tensor with one entry for each row is joined. A count that is 0 for synthetic rows is no constant.
A fourth found that a type check skipped such a list, which now keeps its type and length, as does a list of time steps. With `row_counts=[1]`, a mean over rows was
concatenated, so the second call is now discarded only if no output doubles or one gains another dimension.

**Open.** That mean is wrong for a loss that sums, weighs or compares the rows of such a tensor, or reads what `forward` stored. Joining them needs a padding value and a
mask, which only the caller knows. No item may be read before joining, so it cannot be refused: the same arguments give the exact step if the rows' shapes are equal,
or if the loss is a mean over rows.

**Tests.** `test_concatenation.py`, in which three are expected to fail. One shows that an unused NumPy array splits the loss, because its use cannot be detected.
