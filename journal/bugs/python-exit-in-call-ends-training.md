# One patient's exit ended training

Found by a model tester. A loss function that called `sys.exit` for a NaN made `train_model` raise `ChildProcessError`, which revealed that record without noise.

**Cause.** Only `Exception` counted as a patient's failure, and a worker's total ended with its process.

**Fix.** `SystemExit`, `asyncio.CancelledError` and the like count too. A worker keeps its sum in memory that it shares with the parent, and returns evaluated rows with each task. So a
worker that ends during one patient's call, by any means, loses only that patient and is replaced.

**Cost.** In the program's own process, as for a read, these still end a program that has a signal handler, which may have raised them. `KeyboardInterrupt` always does.

**Tests.** `test_call_that_exits_loses_only_its_patient` and `test_read_that_exits_loses_only_its_patient_unless_a_signal_handler_may_have`.
