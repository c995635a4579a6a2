# With a blocked log, one patient removed a client's whole sum

Found by a model tester. With a full pipe as standard error and one failing patient, 300 patients were charged for a sum of 200.

**Cause.** `train_model` logged its counts before it sent the sum. So did the agent's new warning of a negative loss.

**Fix.** Both log from another thread. An executor at first raised once the main thread had returned, so each warning has its own.

**Test.** `test_blocked_log_does_not_delay_a_round` and `TestNegativeLossDoesNotWaitForTheLog`.
