# A reservation that was opened just after an election expired early

Found by a model tester.

**How it showed.** After 33 s without a quorum, reservations with a timeout of 30 s expired 1 s after they were answered.

**Cause.** A deadline was the logical clock plus the timeout, and the clock was still that of before the outage. The new leader's first step then added the whole outage. Leases and staged values had the same fault.

**Fix.** From cluster version 3, a timeout starts at the clock's first step after its command, which also covers a clock that is late because the log is slow. Not counting outages at all would let repeated elections stop the clock. Timeouts and leases are now up to one step, normally 250 ms, longer.

**Test.** `TestTimeoutExcludesTheOutageBeforeItsCommand`, which also pins the logic of version 2.
