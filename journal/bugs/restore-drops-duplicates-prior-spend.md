# A restore dropped a duplicate's prior spend of version 2

Found by two model testers. Version 2 had 5 for the kept token, and 4 for its duplicate from after the backup. The restored ledger showed 5 of those 9.

**Cause.** The [earlier fix](operator-restore-lowers-second-version-prior-spend.md) passed a duplicate's value to the kept token, where it competed with that
token's own. Version 2 kept it at the duplicate, and added it. A kept token whose merge was unfinished had the same fault.

**Fix.** Each such value is stored as that of the token which it names, so a repeated merge reads it. A merge that the backup has finished is raised by
its duplicates' new values at once, and to no less than their totals, because the shards are captured at different instants.

**Cost.** If the kept token's shard was captured after the value and the duplicate's before it, the value counts twice until the merge is repeated.

**Test.** `TestRestoreAddsADuplicatesPriorSpendOfSecondVersion` and `TestRestoreChargesADuplicatesSeparateValueToTheKeptToken`. In 240 random histories of
version 2, every restored total equaled the lost one.
