# `status` ended with the same verdict for a rehearsal as for production

**Cause.** A warning named the rehearsal, but the last line called the cluster ready, and the JSON had no field for a script to test.

**Fix.** The last line names the rehearsal, and `--json` has `"rehearsal": true`. Other commands warn on standard error: a rehearsal confirms no manifest, and a session then asks for the status.

**Test.** `TestRehearsalChangesNothingInProduction`, `TestRehearsalWritesNoBackupAndNoAuditCheckpoint`.
