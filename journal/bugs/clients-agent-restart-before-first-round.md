# A Python program did not outlast a restart of its agent

Found by a model tester, in two forms. A restart before the first round raised `AgentUnavailableError`. After a restore of the ledger, the
program named retired indexes and failed.

**Cause.** Only `next` was retried, and a new connection reused the indexes of the first.

**Fix.** `resolve` and `start` reconnect too, and each connection resolves the tokens again.

**Cost.** A `Study` keeps its tokens in memory, about 65 bytes for each row.

**Test.** `test_restart_is_outlasted_and_tokens_are_resolved_again`.
