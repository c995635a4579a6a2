# One late patient removed the others from a Go sum

Found by a model tester. On one processor, a call that ignored its context made the calls of all 99 other patients late.

**Cause.** Go cannot stop a goroutine. The abandoned call took half of the processor, and each round added another.

**Fix.** At least 16 calls run at once, with timeouts that are as much longer, so an abandoned call slows the others by at most a sixteenth.
The margin of the rehearsal absorbs four of them. A patient gets no new call until the previous one has returned.

**Cost.** On a machine with few processors, more gradients are in memory at once. More than four patients whose calls ignore their context and
keep computing can still make others late; only separate processes could prevent that. Timeouts that grow with the number of abandoned calls
would make one patient's inclusion depend on others' records.

**Tests.** `TestAbandonedCallLeavesOthersTheirTime` and `TestPatientHasAtMostOneAbandonedCall`. `TestManyAbandonedCallsMakeOthersLate` is expected to fail.
