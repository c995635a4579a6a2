# The restore tests failed on a loaded machine

Found in a test run at a load average of 90. With four copies of the tests on four cores, 7 of 20 histories of `TestRestoredLedgerNeverExceedsLostLedger` failed.

**Cause.** The fixture's agents rehearsed their trainer. A call that waited 0.5 s for a processor failed the rehearsal, so that agent returned. No comparison of budgets failed.

**Fix.** The fixture repeats a rehearsal that timed out, up to three times, and waits until every agent has trained. Any other return of an agent still fails the test.

**Test.** `TestRestoredLedgerNeverExceedsLostLedger`, with unchanged assertions.
