# Studies without clients exhausted each aggregator

Found by a model tester. 32 unapproved studies of 8M parameters took an aggregator with a limit of 512 MiB to 1,094 MiB, and then its successor.

**Cause.** A runner loaded its study's model and optimizer state as soon as it had the lease.

**Fix.** It loads them once a client has named the study, or to release a charged round. It frees them 2 minutes after the last request.
Models beyond a quarter of the memory limit are read for each attempt, once the round has its memory.

**Cost.** After a takeover, the load follows the first client's request instead of overlapping its reconnection.

**Tests.** `TestModelIsLoadedOnlyForAClient`, `TestModelIsEvictedAfterItsClientsLeave`, `TestModelBeyondTheMemoryLimitIsNotKeptBetweenAttempts` and
`TestStudyTrainsWithoutMemoryForItsModel`.
