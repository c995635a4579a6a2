# A rehearsed Go trainer timed out every patient

Found by a model tester. With one client absent, `AddGradients` abandoned every call, and each round was charged for nothing.

**Cause.** The rehearsal had the longest window, and nothing compared the time of a call with the timeout of a real, shorter one.

**Fix.** The rehearsal records the window in which 99% of its calls have a quarter more time than they took. An attempt that leaves less is a
dropout, which is uncharged. `SetTrainingTime` allows for the fifth of the window that `AddGradients` keeps for adding.

**Cost.** A rehearsal with `AddGradients` must fit in 64% of the window, and a declared time in 80%.

**Test.** `TestRehearsedCallsGetTheirTimeOrDropOut`.
