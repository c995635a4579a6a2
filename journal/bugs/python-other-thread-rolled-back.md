# The checks undo another thread's writes

Found by a model tester. A thread appended random numbers to a dictionary that the loss function also used. Of 259 appends 254 remained, and 154 were
distinct. The gradients were right.

**Cause.** The checks restore every object that the model reaches, in the program's own process. They and each read also seed and rewind the global generators.

**Open.** No object records which thread changed it, and a change that stayed could carry one patient's data to the next. Only another process could
avoid it. But a forked one cannot use a GPU or the dataset's connections, and the checks produce traces that refer to the live objects.

**Attempt.** The checks restored only the private copy of the model. The test passed, but the synthetic calls' own changes then stayed: a loss that caches its first
targets' mean gave the sum (-0.99, -1.13, -2.47) instead of (-1.08, -0.66, -1.95), and state that cannot be restored was no longer refused before joining. A wrong
gradient is worse, so it was dropped.

**Test.** `test_checks_keep_the_writes_of_another_thread` is expected to fail.
