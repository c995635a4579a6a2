# Removing a location could drop the only intact copy of a segment

Found by the author of sealed history, from the code. `archive remove` succeeded although a segment was damaged in the remaining location, and intact only in the removed one.
An operator who then reused that volume would lose records that no node has.

**Cause.** The copy skipped each tree whose root the target had.

**Options.** The manual told the operator to run `backup verify` first, which is no fix. Reading everything makes a removal as slow as that command, and a removal that
times out changes nothing. We did not time it with a long history. A retry starts the reading again, so a history that takes longer than one call needs a cursor, which is not built.

**Fix.** A removal reads every object of the history in the remaining locations, and repairs it from the removed one.

**Test.** `TestRemovalOfALocationSavesItsOnlyIntactSegment`.
