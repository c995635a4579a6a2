# A drop kept a lost part of the history from being sealed again

- **Found by:** a model tester.
- **How it showed:** A location was added while the only copy of a segment was damaged. The nodes then kept all later records, and `status` reported a loss, although they had that segment's records.
- **Cause:** The copy gave the new location the root. The sealer then had two copies, and dropped the segments before the lost one, before the copy's `UnsealHistory`. A root with dropped records cannot be unsealed.
- **Fix:** Before the first drop below a root, the sealer checks that root's whole tree, and drops nothing while a part is lost.
- **Rejected:** Withholding an index from a location if something below it is lost: after a real loss, the rest of that tree would be unreachable there. A lock between the copy and the sealer: a new leader would not hold it.
- **Cost:** A root that the drops reach before it is merged is read once more.
- **Test:** `TestRootWithALostSegmentStaysStoredAfterACopy`.
