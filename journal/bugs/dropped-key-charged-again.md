# A key without a time was charged again after the window

- **Found by:** a model tester, among the manual's limits.
- **How it showed:** A retry of a committed transaction whose key was no UUIDv7 opened a second transaction, once the first one's record had left the nodes.
- **Cause:** Dropping a record deleted its key. Only a UUIDv7 could still be refused, by its time, and not even that if its clock was far ahead.
- **Fix:** From version 5, the command that drops a record stores a 20-byte digest of each key that its time does not refuse, and an opening with such a key is stale. The sealer reads the keys that version 4 dropped from the archive, newest first.
- **Rejected:** Refusing every key that is no UUIDv7, which breaks the manual's own examples. Searching the archive at each reservation, which would put remote reads on every new key, and fail all of them for one lost segment. A Bloom filter, which would refuse some new keys.
- **Cost:** One entry of 22 bytes, before the store's overhead, for each such key, for good. Once records are dropped, a new key costs its coordinator one more lookup; the replicas skip it, as they do the search of the history. A program that meant to use one key again after the window is refused.
- **What failed:** The first fix left version 4's keys unprotected until the sealer reached them, and for good behind a lost segment. A model tester charged one twice right after an upgrade. So until a group has remembered all, the coordinator searches the archive for each key but a fresh UUIDv7. The second fix then refused every new key for good behind a lost index, so the sealer now passes over what every location has lost.
- **Limit:** A key that version 4 dropped, and whose record is lost at the upgrade, can be charged again. No fix is possible: version 4 deleted the key from the nodes, and a shard
  kept its digest only until the settlement, so that key and a new one look the same. Refusing both stops every new key for good, as the second fix did.
  `TestKeyInALostSegmentOfFourthVersionOpensNoSecondTransaction` is the expected failure.
- **Tests:** `TestDroppedKeyOpensNoSecondTransaction`, `TestForgottenKeyIsSearchedInTheArchive`, `TestKeysWithATimeTakeNoSpace`, `TestRetriesAfterTheWindowFindTheCommit`.
