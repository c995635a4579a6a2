# A hung mount that was removed as lost leaked threads

- **Found by:** a model tester, in the review of the fix that redirects a lost location.
- **How it showed:** The catalog's leader gained a blocked thread every two minutes, which reaches the runtime's fatal limit in two weeks.
- **Cause:** The poll for the location's return abandoned each call after its timeout, and started another.
- **Fix:** Each lost location has its own probe, whose timeout starts at 10 minutes and doubles. The latest hung probe still notices its server's return at once. A removal whose call has hung is retried hourly, or when the command is repeated.
- **Cost:** If the hung mount is detached and its path mounted anew, the return is noticed only at the next probe.
- **Test:** `TestLostLocationThatHangsForAYearHoldsFewThreads`. The hourly retry has none.
