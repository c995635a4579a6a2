# The ledger's tests lost their lease on a loaded machine

Found in a test run at a load average of 80, in which `TestStudyPausesAtItsAllowanceShareOrAFailedRound` failed once.

**Cause.** The logical clock followed real time, so each test with a study needed a renewal to commit every 5 s.

**Fix.** The fixture pauses the time source of the logical clocks while it holds a lease. The tests of node failures and of overload stay in real time, because they must fail if a
fault prevents renewals.

**Test.** `TestLeaseNeedsNoRenewalWhileTheClockIsPaused`. Without the pause, it loses the lease.
