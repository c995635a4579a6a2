# `AddGradients` timed out short, healthy calls

Found by a model tester. On one processor, the rehearsal lost about 60 of 2,400 calls of 2 ms, and `Run` refused the trainer.

**Cause.** The timeouts assume that 16 workers share a processor evenly. But one worker's calls inherited a single time slice of 10 ms, and the
call that was preempted waited for 15 such slices.

**Fix.** Each call yields before it starts, so the workers take turns call by call.

**Cost.** One more pass through the scheduler for each patient.

**Test.** `TestWorkersTakeTurnsBetweenCalls`.
