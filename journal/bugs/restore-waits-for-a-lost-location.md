# `--lost-location` still waited for that location

Found by a model tester, whose `backup verify` gave no output while the S3 server was paused. `prepare` read every listed location several times, even one
that was named as lost. A hung mount never answers, and an S3 request is tried five times with a minute's timeout.

**Fix.** A location that gives neither data nor an error within 10 s counts as unreachable, so `prepare` refuses or, if it is named as lost, goes on without it.
Skipping a named location unread would be faster, but one that is only read-only still has the last calls.

**Test.** `TestLocationThatNeverAnswersDoesNotBlockARestore`.
