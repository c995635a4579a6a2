# After `add-groups`, a restart during an outage of the archive failed commits and stops

- **Found by:** a model tester.
- **How it showed:** Calls on three names in four failed with "the archive cannot be written", and stops had no effect.
- **Cause:** Each such call first asks for the name's owner, which waited for the group's last barrier. After a restart, the barrier is the checkpoint's index, although the delegation was archived long ago.
- **Fix:** The answer does not wait if its delegation belongs to a growth that the placement shows as finished.
- **Rejected:** Storing the barrier's index in the checkpoint changes a format, and the placement already has the fact.
- **Test:** `TestOnlyTheDelegationsOfAFinishedGrowthAreKnownToBeArchived`.
