# A repeated import cleared an unbounded prior spend

Found by a model tester. A hospital stated 0.1 at order 16, then 2 at order 4, and repeated the first file. The patient had 5.33 again, and
was charged.

**Cause.** A hospital's units were a maximum, but its unbounded flag was that of the latest call.

**Fix.** From version 3 each value keeps its order. The spend is unbounded while the hospital's highest value exceeds its highest at the
patient's order or above. [prior-spend-function.md](../prior-spend-function.md) has the design.

**Cost.** A correction must state at least the value of the lower order. A flag that version 2 has already cleared cannot be recovered,
because the order was not stored.

**Test.** `TestDeclarationsGiveTheDocumentedTotalInAnyOrder` and `TestRandomDeclarationsCommute`.
`TestCorrectionEndsTheWrongTotalsOfSecondVersion` covers a flag that version 2 has cleared.
