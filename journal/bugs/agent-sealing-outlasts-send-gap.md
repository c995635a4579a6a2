# One patient could delay the upload of a large model

Found by a model tester who checked the [timing rules](../fixed-send-time.md). Sealing 8 million parameters took 270 ms beside an abandoned call on the only processor, against
a gap of 300 ms before the send time. With a larger model or roster, or a shorter training time, the arrival showed whether that call was running.

**Cause.** The gap was 15% of the training time, whatever there was to seal.

**Fix.** The gap is at least 120 ns for each coordinate, plus 2 ns for each neighbor. On a loaded machine, sealing took 7 to 17 ns with SIMD and 16 to 36 ns without, and a
neighbor about 0.4 ns. If the upload deadline is near, the training time shrinks, so the upload still leaves by 85% of the window.

**Rejected.** Measuring the agent's own sealing: the measurement would depend on the calls beside it, and the send time would publish it. No gap covers a call that starts
any number of threads, so the threat model keeps that limit.

**Cost.** At the default 2 s, nothing up to 2.4 million parameters with 3 neighbors, or 0.5 million with 256. A round of 8 million takes 0.7 s longer.

**Test.** `TestSendTimeLeavesTimeToSealALargeModel`.
