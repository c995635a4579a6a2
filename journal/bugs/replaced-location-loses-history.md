# The history was called lost although the nodes had every record

- **Found by:** a model tester.
- **How it showed:** After the only location was replaced, `status` and `backup create` failed for good, and no record left the nodes again.
- **Cause:** A lost object could come back only from another copy, and no command replaced a root.
- **Fix:** If no record of the lost object's root is dropped, the node proposes `UnsealHistory`, which removes that root and the later ones. The sealer then writes them again.
- **Rejected:** Rebuilding the same object. A segment's end depends on what was undecided when it was sealed, and a lost index takes its children's bounds with it.
- **Cost:** The later roots are written again, and their old objects stay in the locations.
- **Limit:** A root of which some records are dropped is not sealed again. That happens only if two copies are lost.
- **Tests:** `TestLostHistoryIsSealedAgainFromTheNodes`, `TestOnlyRootsWithoutDroppedRecordsAreUnsealed`.
