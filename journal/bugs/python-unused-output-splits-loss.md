# With rows of varying shape, an unused output changed the loss

Found by a model tester. A model returned attention weights beside its logits, and the released step had cosine 0.18 with the right one.

**Cause.** If any output could not be concatenated, the loss function received each row alone, which cancels class weights. The other outputs were always
concatenated along their first dimension.

**Fix.** Each value is treated separately, by one rule:

- It is concatenated along the dimension that grew between two synthetic calls, if the rows' order in it is known. For a model that takes only one row, that is dimension 0.
- It is passed once if it is equal in all rows and in both synthetic calls, and is a stored object, a zero, or derives from no row, as the operators of a synthetic call show.
- Any other, of any type, is replaced by a placeholder that records its use. Only a use makes the loss the mean of the rows' losses, with a warning.

Three model testers found errors in earlier versions, which inferred constants from values. No value distinguishes a temperature from a count plus an offset.

**Cost.** Up to three more synthetic calls at the start. Once Python code has read a row's value, as with `item()`, a number or a new `torch.tensor` may be a count,
so its use splits the loss. A fourth tester found that assuming this of every literal split a weight penalty, and that a loss written for one row zeroed the patient. The latter now gives the mean.
A fifth found that a sort order was concatenated to all zeros, so numbers that are the row indexes in both synthetic calls are not joined, also as floats or as a list of scalar tensors. Indexes of only some rows, or beside other integers, are not detected.
A sixth found that a single-row model's sampled weight penalty was concatenated, and so counted once for each row. That remains open. Splitting the loss for every
constant that requires a gradient fixed it, but was reverted: a seventh tester showed that it also split outputs that depend on the row through a Python number, such as a
length, and so lost class weights. Limiting it to random tensors also fixed it, but gave a wrong gradient for a summed output with a row's own noise, and was dropped.
Treating any output that includes the row indexes as indexes fixed the case with other integers, but split a loss that uses each row's ranking of the classes, and was dropped too.

**Open.** That mean is wrong for a loss that sums, weighs or compares the rows of such a tensor, or reads what `forward` stored. Joining them needs a padding value and a
mask, which only the caller knows. No item may be read before joining, so it cannot be refused: the same arguments give the exact step if the rows' shapes are equal,
or if the loss is a mean over rows.

Python offers no way to detect `is` or `type()` on a placeholder. A loss that broadcasts over rows by mistake cannot be told from one that compares all pairs.

**Tests.** `test_concatenation.py`, in which seven are expected to fail. A seeded test compares 42 kinds of outputs, used and unused, with padded rows.
