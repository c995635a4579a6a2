# One blocked read lost the hospital's whole sum

Found by a model tester. A `__getitem__` that blocks for one patient made the round late, which the accounting does not cover.

**Cause.** Time was checked only between reads and between PyTorch calls.

**Fix.** On the main thread, and in worker processes, `SIGALRM` interrupts a patient's reads and calls. Reading on a helper thread would
break datasets that are bound to a thread, such as SQLite's, and an abandoned thread could later draw from another patient's random stream.

**Cost.** Four system calls for each patient. A trainer on another thread, and native code that ignores signals, still cannot be
interrupted.

**Test.** `test_patient_whose_item_blocks_costs_no_other_patient` and `test_patient_whose_call_blocks_costs_no_other_patient`.
