# A duplicate's prior spend needed the catalog

Found by a model tester. Without a catalog, the value was stored but not charged, and the repeated import hid the overspend.

**Cause.** The duplicate's shard stored the value and reported its conflict, and only a later step, which read the catalog, charged it.

**Fix.** The value goes to the kept token, whose shard stores it, charges it and reports the conflict in one command.

**Cost.** The first such value for a merge of version 2 still reads the catalog.

**Test.** `TestOverspendOfADuplicateNeedsOnlyItsShards` and `TestPersonsMatchTheReferenceModel`.
