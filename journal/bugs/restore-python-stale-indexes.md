# A Python trainer kept retired indexes after a restore

Found by a model tester. At the first resumed attempt, a trainer with a patient of the gap exited because that index was not enrolled.

**Cause.** A new connection to the agent reused the indexes of the first.

**Fix.** Each connection [resolves the tokens again](clients-agent-restart-before-first-round.md).

**Test.** `test_restart_is_outlasted_and_tokens_are_resolved_again`.
