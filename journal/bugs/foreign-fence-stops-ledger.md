# Another ledger's fence in a former location stopped the ledger

- **Found by:** a model tester, in the review of the fix that redirects a lost location.
- **How it showed:** After `archive remove --lost`, another deployment reused the emptied location and was restored. The first ledger's catalog leaders then exited, one after the other.
- **Cause:** The leader polls each lost location, and took any fence there for its own. Every ledger's first epoch has the same name.
- **Fix:** A fence in a lost location counts only beside that location's marker, whose name is random.
- **Test:** `TestFenceInALostLocationCountsOnlyBesideItsMarker`.
