# `backup verify` reported a hole in the log of a running ledger

- **Found by:** A model tester.
- **How it showed:** With tens of thousands of segments and calls that wait for the archive, about half of the verifications failed.
- **Cause:** A directory is read in hash order, so of two segments that are written during a listing it can return only the later one.
- **Fix:** The replay lists twice. It takes entries from both listings, and evidence of a hole only from the first.
- **Cost:** One more listing of the log.
- **Tests:** `TestSegmentThatAListingMissesIsNoHole`
