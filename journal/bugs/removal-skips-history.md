# One 404, or a brief unmount, made `archive remove` skip sealed history

- **Found by:** a model tester, and the fault test of the change's protocol. The unmount was found from the code.
- **How it showed:** The command exited with 0, and the remaining location lacked a segment that only the removed one had.
- **Cause:** The copy passes over an object that no location has. One 404 or an absent mount looked like that, the index above the segment was copied all the same, and later passes do not read below a copied index.
- **Fix:** A listing confirms each loss. The removal also checks every location's mount before each object of the history, so a failed attempt reads that part again.
- **Rejected:** Failing the removal at any lost object. A ledger with a real loss could then remove a location only with `--lost`, which copies nothing.
- **Cost:** One listing of each location for each object.
- **Test:** `TestChangeSurvivesEachFaultAtEachStorageCall`, `TestMountThatDisappearsAndReturnsDuringARemovalLosesNoHistory`.
