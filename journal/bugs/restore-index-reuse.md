# A second restore of one backup reused indexes

Found by a model tester. All 20 cached indexes named other patients, and two models had one version number.

**Cause.** Both restores continued from the backup's counters.

**Fix.** `prepare` starts from the newest backup or applied restore, and refuses an older one. `backup create` also records its ledger's
restore.

**Cost.** An applied restore that charged too much cannot be prepared again. A restore by the previous release is known only once a new
backup follows it, so until then [`prepare` asks](restore-ignores-second-version-restore.md).

**Test.** `TestRestoresFormOneChain` and `TestRestoredLedgerNeverExceedsLostLedger`.
