# The stall check failed a group that had received no command

**Found by** seed 501,581 of `TestReplicationEndsStallsAndLosesNothing`, one of about 5,000 new seeds: "a group committed nothing for 10s".

**Cause.** The test was wrong. The group had a leader and two active followers 0.4 s after the restart. Its workload sends one request a second, of which 60 to 70% are
commands, and a trace showed none from 10.6 s until the check at 22.5 s. A run of 100,000 seeds would have failed for the same reason.

**Fix.** One second before the check, each leader gets a command. The limit of 10 s, the assertion and the seeds are the same, and a group without a leader or a quorum still fails.
