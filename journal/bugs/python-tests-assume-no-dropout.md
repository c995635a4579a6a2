# Python's cluster tests failed if the host paused one hospital

Two tests timed out on a host that took 40% of the machine. Their rounds need about 15 ms of CPU, and missed a training time of 2 s or 4 s.
Pausing one hospital for 5 s at the start of each round reproduced both failures.

**Cause.** The product did what it documents: the hospital dropped out, and the attempt lasted until `upload_timeout`. That was 120 s, as long as the tests waited.
The round would then have been released without the hospital, which the expected sums do not allow for.

**Fix.** The tests' studies need all four hospitals, so an attempt that lacks one is aborted uncharged after 30 s, and retried (`python/tests/attempts.py`).
The tests check that only the released attempts are charged, and that lateness is the only cause of a trainer's dropout.
The scheduler's tests of blocked and slow patients allowed for pauses of 1.5 s, and now have a fake clock.

**Still timed.** The tests of a dropout itself, and of `skip_unsampled`, cannot be retried. They allow for pauses of about 8 s.
