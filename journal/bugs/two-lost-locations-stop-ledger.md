# A ledger that had lost both locations could not get another

- **Found by:** a model tester.
- **How it showed:** Every `archive remove` and `archive add` failed.
- **Cause:** A request named one lost location, and needed every other.
- **Fix:** `archive remove` takes several locations, and one change drops them all.
- **Test:** `TestEveryLocationIsReplacedAsLostAndOneReturns`, `TestOverlappingAndInterruptedChangesLeaveWorkingLocations`, `archive.txtar`.
