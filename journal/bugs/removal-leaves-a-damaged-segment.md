# Removing a location could drop the only intact copy of a segment

Found by the author of sealed history, from the code. `archive remove` succeeded although a segment was damaged in the remaining location, and intact only in the removed one.
An operator who then reused that volume would lose records that no node has.

**Cause.** The copy skipped each tree whose root the target had.

**Options.** The manual told the operator to run `backup verify` first, which is no fix. Reading everything makes a removal as slow as that command, and a retry starts the reading again.
The first fix read everything twice within a call's 25 s. With 17 s for one read it never finished, and left the location without its marker. Now only the pass before
the marker's deletion reads everything, and the call has 30 minutes. A history that takes longer needs a cursor, which is not built.

**Fix.** A removal reads every object of the history in the remaining locations, and repairs it from the removed one.

**Test.** `TestRemovalOfALocationSavesItsOnlyIntactSegment`.
