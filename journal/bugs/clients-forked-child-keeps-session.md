# A forked child kept the agent's session open

Found by a model tester. A program forked a process pool inside `with open_study(...)` and left in round 2 of 10. Its patients were
charged for all 10 rounds.

**Cause.** `Connection.close` closed only the parent's descriptor, so the agent never read EOF.

**Fix.** `close` shuts the socket down, and a fork handler closes the child's copy, which also covers a parent that is killed.

**Cost.** A study that is opened before a fork cannot be used in the child.

**Tests.** `test_close_ends_the_session_while_another_descriptor_is_open` and `test_forked_child_neither_keeps_nor_ends_the_session`.
