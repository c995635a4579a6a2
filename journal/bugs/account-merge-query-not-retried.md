# An account did not retry a failed query for merges

A model tester's lead, reproduced with a mock ledger. After one failed query, the account gave two merged tokens an allowance each for another hour.
The ledger still enforced the person's allowance.

**Cause.** The next query was scheduled before the result was known.

**Fix.** If any shard fails, the first join at least 10 s later repeats the query.

**Cost.** While a shard is down, the other shards are queried again too.

**Test.** `TestAccountRetriesFailedMergeQuery`.
