# Replacing many workers makes a round late

Found by a model tester. A quarter of 1,600 patients left state that cannot be restored, and the charged sum had no patient.

**Cause.** Each such patient costs a new process, about 80 ms, which the timing omits. Each patient who blocks costs their whole time limit.

**Open.** The timing may not depend on records, so it would have to assume a replacement for every patient: 128 s here, for a window of 13 s.
That would refuse ordinary models. Keeping the process lets one patient's state reach others, and stopping reveals those patients without noise.
Spare processes would only lower the cost, and have not been tried.

**Test.** `test_replacing_many_workers_does_not_make_the_round_late` is expected to fail.
