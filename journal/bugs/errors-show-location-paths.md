# Errors showed the archive's locations to hospitals

- **Found by:** a model tester.
- **How it showed:** While no location worked, a hospital's enrollment failed with each location's path and the storage's own message. So did a read of a lost part of the sealed history.
- **Cause:** The service passed on a leader's error with its whole cause, whoever had called.
- **Fix:** For every role that may not read the status, the service cuts the message where the cause begins, in a call's error and in a batch's results. The reason and the advice to repeat the call stay.
- **Rejected:** Replacing the locations' names. The cause also has resolved paths, endpoints and whatever the storage answers.
  A separate field for the cause: a leader of version 4 sends only text, and the coordinator copies messages into its own errors.
- **Cost:** The rule matches three messages by their text. An aggregator's log no longer has the cause; the nodes' logs and `pomona status` do.
- **Tests:** `TestOutageOfEveryLocationLosesNothing` and `TestRedactErrorRemovesOnlyTheCauseOfAnArchiveFailure`.
