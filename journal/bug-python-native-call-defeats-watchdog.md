# A call that held the interpreter lock was never ended

Found by a model tester. One patient's regular expression backtracked, and the sum had none of the hospital's patients.

**Cause.** The watchdog is a Python thread, and needs that lock.

**Fix.** A CPU timer's signal handler also ends the worker. It runs inside any native code that checks for signals.

**Open.** An extension that holds the lock and either checks for no signal or uses no CPU. The parent would have to kill the worker, which loses
its total. Recomputing that can double the round's time, so the totals would have to be in shared memory. That has not been tried.

**Test.** `test_call_that_holds_the_interpreter_lock_is_ended`, which is expected to fail for `extension`.
