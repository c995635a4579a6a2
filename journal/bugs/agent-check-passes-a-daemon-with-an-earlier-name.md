# `agent check` passed while the running daemon had a revoked name

Found by a model tester.

- **How it showed:** After a revocation, `agent init --replace-key` gave the agent a new name. No round ran, and `agent check` exited with 0.
- **Cause:** A process does not reload a certificate of another principal. The check read the files, and only tested that the daemon answers.
- **Fix:** The daemon's refusal of an empty request has its `principal`. If that differs from the certificate's, the check fails and says to restart it.
- **Test:** `TestCheckFailsForADaemonWithAnEarlierName`.
