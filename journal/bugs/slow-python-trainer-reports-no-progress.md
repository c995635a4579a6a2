# A slow Python trainer was called blocked

Found by a model tester, on a busy machine. A hospital needed about 9 s for 8,192 patients and had 2 s. The agent said that it had "finished 0 of 8192
patients", and so could not say how much time to declare. The next run reported 1,845.

**Cause.** The scheduler reports its progress once, at 90% of the time. It takes a worker's total only if no result of that worker is unread. If one was,
it read the result and left the total for a later report, which never came. On a busy machine the worker often finishes before the scheduler runs again.

**Fix.** It takes the total after reading the result. No sum was wrong: the hospital dropped out uncharged in both cases.

**Test.** `test_progress_is_reported_although_a_further_result_has_arrived`.
