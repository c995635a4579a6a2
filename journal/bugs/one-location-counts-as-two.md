# Two names of one location counted as two copies

- **Found by:** a model tester.
- **How it showed:** With a symbolic link in `archive_locations`, the nodes deleted history that had one copy.
- **Cause:** The first locations were all checked before any was marked, so none had the marker that reveals an alias.
- **Fix:** Each is checked and marked in turn. In a ledger that has such names already, each lists the other's marker, and the later one fails while the earlier one works.
- **Rejected:** Failing every location that has another's marker stops those ledgers, and also fails a location that an operator has filled by copying.
- **Test:** `TestSecondNameOfALocationIsRefused`, `TestLocationCountsOnceAndNeverInADataDirectory`.
