# A withdrawal of many duplicates never finished

Found by a model tester. At 7 ms a commit, a file of 20,000 duplicates timed out on every repeat, and most of the persons stayed admitted.

**Cause.** Each kept token took one commit, in sequence, and every retry started at the first row.

**Fix.** The kept tokens are withdrawn with one command for each shard.

**Cost.** None.

**Test.** `TestCallsForManyDuplicatesNeedFewCommands`.
