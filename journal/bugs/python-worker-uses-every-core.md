# Each forked worker used a thread for every core

Found by a model developer. After `torch.set_num_threads(1)`, a worker had 33 threads, and the benchmark's checks before joining took 56 s of CPU.

**Cause.** The thread count was set to 1 only around the fork, and the child did not inherit it.

**Fix.** The worker sets it. **Test.** `test_worker_has_one_intra_op_thread`. Other tests set `OMP_NUM_THREADS=1`, which hid the bug.
