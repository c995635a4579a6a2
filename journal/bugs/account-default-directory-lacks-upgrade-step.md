# The account's new default directory had no upgrade step

Found by a model tester.

- **How it showed:** Version 2's hospital tutorial failed at `patients reconcile agent/account`.
- **Cause:** `agent init` now puts the account beside the hospital's configuration, so that its agents share it. The changelog did not say so.
- **Fix:** The changelog has the step. No code changed, so there is no test.
