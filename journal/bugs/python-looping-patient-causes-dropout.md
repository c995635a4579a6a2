# One call that kept computing made a hospital drop out

Found by a model tester. On one processor the other patients needed 3 s of a declared 10 s, but took 6.9 s beside a call that looped. The dropout showed that record without noise.

**Cause.** The scheduler started another worker beside a slow call, and left both at the same priority.

**Fix.** It suspends slow calls with SIGSTOP while other calls use every core, and resumes them afterwards. It also resumes a worker before it reads its result or its total, whose lock the worker may hold.

**Rejected.** `SCHED_IDLE`. An unprivileged process cannot undo it, so any other program would starve a call that is only long, and it does not cover the call's other threads.

**Cost.** A slow call that holds a lock of the user's keeps it while suspended, until the waiting calls have become slow too. Two slow calls still share a processor, which the threat model states.

**Test.** `test_call_that_keeps_computing_is_suspended_while_others_need_the_core`.
