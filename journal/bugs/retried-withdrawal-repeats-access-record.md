# A retried withdrawal of a duplicate wrote an access record for each try

Found by a model tester.

**Cause.** The call is retried while the kept token's shard is down, and each try has a new time.

**Fix.** From version 3, one actor's withdrawals of the same patients within a minute share one record, if a duplicate is among them.

**Cost.** One small key for each such call.

**Test.** `TestRetriedWithdrawalOfADuplicateHasOneAccessRecord`.
