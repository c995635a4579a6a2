# `status` ended with the same verdict for a rehearsal as for production

**Cause.** A warning named the rehearsal, but the last line called the cluster ready, and the JSON had no field for a script to test.

**Fix.** The last line names the rehearsal, and `--json` has `"rehearsal": true`. Other reads remain unmarked.

**Test.** `TestRehearsalChangesNothingInProduction`.
