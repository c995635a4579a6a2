# A restore recorded an uncharged patient as charged

Found by a model tester. A repeated merge then charged half of the person's spend.

**Cause.** The access record of a transaction that was open in the backup was written without its commit.

**Fix.** It is copied from `--access-log`. A merge ignores a record whose patients do not number the outcome's `charged_count`.

**Cost.** Without that log, the record lists no uncharged patient.

**Test.** `TestRestoreCompletesTheAccessRecordOfAnOpenTransaction`.
