# Four small broken promises of the commands

Found by a model tester. A repeated `study create` ignored a changed `allow_noisy_rounds`. A sampled commit without `--sampling-rate` was refused with no hint.
SIGTERM did not end a read of standard input. Stating the default `start_time` changed the hash.

**Cause.** The ledger compares only the hash of a study, the rate defaults to 1, the reads had no context, and only `period` is normalized.

**Fix.** The ledger refuses a repeated creation with another setting, unless `study resume` changed it; the error and the help name `--sampling-rate`, and the
reads return when the context ends. The hash stays, because existing studies and approvals have it, and the package comment now says so.

**Cost.** None.

**Test.** `budget.txtar` and `TestMakeRewindableStopsWhenContextEnds`.
