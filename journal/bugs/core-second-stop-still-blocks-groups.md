# A stop during the start still blocked groups while another node was down

Found by a model tester. After SIGTERM in a node's first 40 ms, some groups awaited the dead node at the next start.

**Cause.** The node listed its running replicas once to announce its stop, and went on starting others. Their requests for recovery voided their stop notices.

**Fix.** No replica starts once the announcement has begun.

**Test.** `TestNoReplicaStartsAfterTheStopIsAnnounced`.
