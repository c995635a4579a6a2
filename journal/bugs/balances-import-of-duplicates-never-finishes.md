# An import for many duplicates never finished

Found by a model tester. A file with prior spend for 25,000 duplicates timed out on every repeat.

**Cause.** Each duplicate took a catalog read, two statement reads and a commit, in sequence, also if its value was unchanged. Withdrawals
were forwarded one at a time too.

**Fix.** Values and withdrawals are forwarded with one command for each shard, without the catalog. Merges of version 2 are converted 32 at
a time, and once only, so repeats make progress.

**Cost.** None.

**Test.** `TestCallsForManyDuplicatesNeedFewCommands`.
