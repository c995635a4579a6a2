# A failed or interrupted start stopped every group while a node was down

Found by a model, when it tested a start whose port is taken. A SIGTERM just after a start had the same effect.

**Cause.** Replicas start in the background. One that started after the node had announced its stop asked its peers for a recovery, and never withdrew
that request. The witnesses of the previous clean stop then had to assume that it had recovered, so the next start waited for the missing node.

**Fix.** No replica starts before the node listens, or after it has announced its stop.

**Test.** `TestFailedListenKeepsTheNoticeOfACleanStop` and `TestStopDuringTheStartKeepsTheNoticeOfACleanStop`.
