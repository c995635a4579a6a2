# A call that held the interpreter lock was never ended

Found by a model tester. One patient's regular expression backtracked, and the sum had none of the hospital's patients.

**Cause.** The watchdog is a Python thread, and needs that lock.

**Fix.** A CPU timer's signal handler also ends the worker. It runs inside any native code that checks for signals. For any other code the parent times
the call too, kills the worker, and reads its [shared total](python-exit-in-call-ends-training.md). It first stops the process and checks that the call
has not returned, so that it interrupts no addition, and that it was not just waiting for a processor
(`test_worker_that_only_waited_for_a_processor_is_resumed`).

**Tests.** `test_call_that_holds_the_interpreter_lock_is_ended`, `test_suspended_worker_loses_no_patient` and `test_late_worker_that_has_been_reaped_is_replaced`.
