# `acceptance -check` panicked on an aborted run's record

Found by a model tester. It printed a stack trace instead of a result.

**Cause.** The checks assume the final state, which an aborted run has not read.

**Fix.** The record keeps the error that ended the run, and `-check` fails with it.

**Cost.** None.

**Tests.** `TestRecordOfAnAbortedRunIsRefused`.
