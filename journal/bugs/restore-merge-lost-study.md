# A study that started during a backup made later merges fail

Found by a model tester. Both tokens stayed denied.

**Cause.** Shards are captured after decision groups, so a statement can name a study that the restored ledger lacks.

**Fix.** A merge counts such a study as spend that the access log does not show. The restore reserves its name.

**Cost.** The merge needs `--assume-unsampled`, or it exhausts the person.

**Test.** `TestMergeFinishesAfterARestoreLostAStudy`.
