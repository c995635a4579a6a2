# One blocked read lost the hospital's whole sum

Found by a model tester. A `__getitem__` that blocks for one patient made the round late, which the accounting does not cover.

**Cause.** Time was checked only between reads and between PyTorch calls.

**Open.** Interrupting the read with `SIGALRM` caused two worse bugs, [shifted records](bug-python-interrupted-read-shifts-records.md) and a
[dataset that never loaded](bug-python-lazy-dataset-never-loads.md), and was removed. Reading on a helper thread would break datasets that
are bound to a thread, such as SQLite's, and an abandoned thread could later draw from another patient's random stream. A forked reader
would share the dataset's file offsets and connections.

**Test.** `test_patient_who_blocks_does_not_make_the_round_late` is expected to fail.
