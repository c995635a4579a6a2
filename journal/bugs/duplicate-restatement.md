# A kept token was denied too late, and its duplicate's restatement never freed it

- **Found by:** model testers.
- **How it showed:** After an upgrade, a merged person could spend until the duplicate's shard had moved its unrestated hospitals to the kept token, which has no bound while that shard
  is down. After the move, the hospital's import of the duplicate counted its value, and left the person denied.
- **Cause:** The kept token's shard cannot see the duplicate's rows. The move kept only the hospital's name, so nothing could tell which import ends it.
- **Fix:** A shard denies all of its kept tokens in the command that enters version 5, and frees them once no shard has a duplicate to move. A ledger without a policy of version 1
  frees them at once. The kept token stores each awaited pair of a hospital and a duplicate. An import of the duplicate forwards its value, then removes the pair, and only then
  clears the duplicate's own row, so an interrupted import frees nobody early and its repetition completes it.
- **Rejected:** Reading the person's other duplicates during an import needs the catalog, and two concurrent imports each see the other as unrestated. Denying kept tokens only on
  shards with unrestated patients misses a shard whose own patients are all restated.
- **Cost:** In every ledger, merged persons are denied for about a second at the upgrade. Entering the version reads each itemized patient's record once. An import takes two more
  commands for each unrestated duplicate.
- **What failed:** A merge that raced with that import denied the person again, for good, as a model tester showed. Marking the duplicate again left another order of the four commands, so the
  kept token now remembers each restated pair (`TestWaitThatARestatementHasOvertakenDeniesNobody`).
- **Tests:** `TestKeptTokenIsDeniedFromTheEntryIntoTheVersion` and `TestRestatementOfADuplicateFreesItsKeptToken`, which interrupt each call in turn.
