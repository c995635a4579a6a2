# Stopping an agent could end a program instead of making it reconnect

Found by a model tester, with an agent of version 3, whose code here was the same.

- **How it showed:** One of 15 programs raised "stopped by signal: terminated" when its agent was restarted for an upgrade.
- **Cause:** By reading the code: a context cancels its children one at a time. The runner's can end first, and the session then sends the runner's
  error, because it checked only its own context.
- **Fix:** The session also checks the daemon's context, which ends before both. An agent of version 3 still has the race, so check the programs after its upgrade.
- **Test:** `TestSessionSendsNoErrorDuringShutdown`, which fixes that order of events.
