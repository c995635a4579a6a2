# `restore apply` could hang, or fail and then refuse its repetition

- **Found by:** A model tester.
- **How it showed:** With an unwritable second location it said "repeat the command", and then "already applied". With a hung one it never returned.
- **Cause:** The first location's witness counted as a finished application. The configured locations were opened without a timeout.
- **Fix:** A node whose own data directory has never been confirmed may repeat the command. Every location is opened in one way, with timeouts. The test of storage faults then found that `apply` succeeded without a witness in a configured location that had failed once, so it now refuses that.
- **Tests:** `TestOneStorageFaultLosesNothing`, `TestApplyIsRepeatedAfterItsSecondWitnessFails`
