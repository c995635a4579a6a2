# An import finished an interrupted merge

Found by a model tester. The kept token was admitted again although no merge call had succeeded, so no receipt existed. The interrupted
command and `budget show` also printed misleading messages.

**Cause.** Forwarding a prior spend ran the merge's last step.

**Fix.** A forwarded value is only a declaration. The command keeps its instruction to repeat it after a signal, and `budget show` no longer
blames a decision group for a pending merge.

**Second cause.** The case still failed in 1 of 11 runs. A merge call outlasts its caller so that both tokens are denied, and it also ran
the last step if the awaited hold ended meanwhile: 20 of 240 interrupted commands on a busy machine. It now stores its search and stops
before that step. A signal that arrives during the last step itself can still leave a finished merge.

**Cost.** None.

**Test.** `TestPendingMergeShowsWithdrawalAndOutlastsAnImport` and `TestCanceledMergeStaysPending`.
