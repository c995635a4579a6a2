# One blocked read or call lost the hospital's whole sum

Found by a model tester. A `__getitem__` or a model that blocked for one patient made the round late, which the accounting does not cover.

**Cause.** Time was checked only between reads and between PyTorch calls.

**Fix, for calls.** Rounds always run in a worker process. Once a call outlasts the patient's limit, a thread of that process sends the total so
far and exits, and a new process continues. Suspensions and waits for a processor do not count.

**Cost.** One forked process even for a small model. A GPU, a system other than Linux, and native code that blocks while it holds the
interpreter lock are not covered; [a later fix](python-native-call-defeats-watchdog.md) covers some such code.

**Open, for reads.** Interrupting the read with `SIGALRM` caused two worse bugs, [shifted records](python-interrupted-read-shifts-records.md)
and a [dataset that never loaded](python-lazy-dataset-never-loads.md), and was removed. No other thread or process can do better for a dataset
with one connection: while its request is unanswered, the next read either waits or gets that answer, and only the dataset's own code can open
another connection. A read that loads a table for everybody also looks like one that blocks for its patient.

**Tests.** `test_call_that_never_returns_loses_only_its_patient`. `test_patient_who_blocks_does_not_make_the_round_late` is expected to fail for a dataset.
