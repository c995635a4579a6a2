# `simulate` never returned if the command logged a warning

Found by a model tester, with a study file that states `allowance_share`, a newly published manifest, and a hard link to the researcher's copy of it.

**Cause.** Python took the first line on stderr to mean that the command listens or has failed. After a warning it found no socket, and waited for the exit of a command that waited for it.

**Fix.** It reads until the line that announces the socket, and logs the earlier ones.

**Test.** `test_log_records_before_the_socket_are_reported`.
