# A volume that returned at its replacement's path passed for the replacement

- **Found by:** A model tester, in the fixes of replaced locations.
- **How it showed:** The only location was replaced at its own path, and the old volume was then mounted over it. `backup verify` called it intact, and a restore lost a withdrawal.
- **Cause:** The ledger writes its newest record to a returned location. A restore compared records only, so the old volume then agreed with every node.
- **Fix:** A location must also have the marker that the record lists, unless the record shows a change or its removal. Otherwise the restore reads it, and needs bounds.
- **Rejected:** Leaving such a location out, because it may have the only copy of an object.
- **Tests:** `TestLocationWithoutItsMarkerNeedsABound`
