# A restore charged a round's hold in full although a snapshot had its outcome

- **Found by:** a model tester, as the rest of [a direct transaction's bug](restore-ignores-a-snapshots-outcome.md).
- **How it showed:** The logs ended while a round was open, and a later snapshot of the decision group had its abort or its lower cost. The restore charged the reserved cost.
- **Cause:** A hold names its round by a sequence number, which no audit record has.
- **Fix:** A round's opening is archived before its holds exist, so the replay from the older snapshot ends with the round undecided, and has both its sequence number and its attempt.
  The restore looks that attempt up in the newer snapshot's audit records. `Apply` is unchanged.
- **Rejected:** A new record with each round's sequence number and uncharged patients. Those are up to megabytes a round, on every node, for a case that needs a hole in the log.
- **Limit:** The audit record has only a hash of the uncharged patients, so they pay the round's actual cost. If the older snapshot is also later than the settlement, or is damaged, the hold is still charged in full.
- **Test:** `TestRoundWhoseEndOnlyASnapshotHasSettlesItsHold`.
