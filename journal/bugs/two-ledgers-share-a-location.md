# Two ledgers could claim one location

- **Found by:** a model tester, from the code.
- **How it showed:** Not reproduced on processes.
- **Cause:** The check for an owner read only records, and a replacement got its record after the removal's long copy.
- **Fix:** The record now precedes the copy. A marker also has its ledger's ID, and the check runs again after the marker is written, so of two ledgers at least one finds the other.
- **Test:** `TestLocationWithOnlyAnotherLedgersMarkerIsRefused`.
