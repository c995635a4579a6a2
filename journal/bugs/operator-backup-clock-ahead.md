# `backup create` deleted the backup that it had just made

Found by a model tester. Earlier backups had been taken with a clock that was a day ahead.

**Cause.** IDs were ordered by the local clock.

**Fix.** A new ID sorts after every index of the repository.

**Test.** `TestNewIDFollowsIndexFromFasterClock`.
