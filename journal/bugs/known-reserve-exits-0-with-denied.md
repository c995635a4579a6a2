# A reservation with denied patients exited with 0

Found by a model tester. `budget reserve ... && analyze cohort.csv` analyzed withdrawn patients.

**Cause.** Without `--admitted`, the command only listed the denied lines.

**Fix.** It then exits with 1, after printing the result. The reservation stays, so a repeat with `--admitted` gets the same answer, and exits with 0 even if
nobody is admitted.

**Cost.** A script that reads `denied_lines` must accept exit code 1.

**Test.** `budget.txtar`.
