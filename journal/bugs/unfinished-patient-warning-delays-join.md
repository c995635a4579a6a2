# The warning about an unfinished patient delayed the next join

Found by a model tester, who read the code for log calls that depend on a record.

One patient who blocks counts as zero, and the upload leaves on time. The Python package then logged a warning before it asked for the next round.
With a slow handler, or a full pipe as standard error, that patient delayed or prevented the hospital's next join, which the service sees without noise.

**Cause.** Only the warning with the counts of failed patients was written by another thread.

**Fix.** Every message about a round's result is, in `Study._queue_log`. That includes the INFO message, which would wait for the handler's lock.

**Test.** `test_blocked_log_of_an_unfinished_patient_does_not_delay_the_next_join`.
