# One hospital's stalled requests blocked every caller

Found by a model tester. With 520 requests on each node that declared a body and did not send it, every node refused other hospitals' commits and
withdrawals, and the operator's status.

**Cause.** All of these calls shared one memory limit without shares, and a body could take 10 minutes.

**Fix.** A hospital, aggregator or trustee may hold four times the bytes that are still free, as on the other servers. Commits, releases, withdrawals and
the status have a limit of their own. A body must advance by 128 KiB in 25 s, in both directions. A call that waits 3 s for that also gives up its
admission, which a stalled upload or an unread response used to keep; an upload is admitted again once it is decoded.

**Cost.** One tenant can use only four fifths of a limit, and the limits add up to 256 MiB more. A transfer below 5 KiB/s fails.

**Tests.** `TestMemoryLimiterRefusesCallsBeyondTheirShare` and `TestCallEndsWhenItsCallerStalls`.
