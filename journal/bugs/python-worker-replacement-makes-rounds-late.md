# Replacing many workers makes a round late

Found by a model tester. A quarter of 1,600 patients left state that cannot be restored, and the charged sum had no patient.

**Cause.** Each such patient costs a new process, about 80 ms, which the timing omits. Each patient who blocks costs their whole time limit.

**Fix, for that case.** The state was a gradient function on a view, which cannot be detached in place. The tensor object now becomes a new view of its
detached base, so those patients train, also without worker processes (`test_view_that_a_call_gives_a_gradient_function_is_restored`).

**Open, for calls that block or exit, and other such state.** Spare processes were tried, on those 1,600 patients with two workers and a busy machine. The round took
37 s without spares, 18 s with 4 or 16, and 0.9 s if nobody failed: one parent must still fork each of them. No spare shortens a blocked call's time limit.
The timing may not depend on records, so it would have to assume a replacement for every patient, which would refuse ordinary models. Keeping the process
lets one patient's state reach others, and stopping reveals those patients without noise.

**Test.** `test_replacing_many_workers_does_not_make_the_round_late` is expected to fail.
