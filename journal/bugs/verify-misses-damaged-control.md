# `backup verify` missed a damaged marker or record, on which a restart or restore failed

- **Found by:** A model tester.
- **How it showed:** After one flipped bit, the archive was "intact". A marker's failed its location at the next restart. A record's failed `restore apply`, also if its epoch had ended.
- **Cause:** The verification read nothing in `control`, and every other reader needed every record.
- **Fix:** `verify` reads the epoch's markers and newest records. A damaged record matters only if it may be the newest and no location has an intact one. The epoch's oldest record proves a node's key if the marker is damaged, and the leader then rewrites the marker.
- **Rejected:** Falling back on an earlier record, which could roll the ledger back by an epoch. Writing a missing marker, whose absence reveals an unmounted directory.
- **Tests:** `TestDamagedMarkerIsNamedAndRepairedOnlyWithTheRightKey`, `TestDamagedRecordMattersOnlyIfNoCopyOrEpochReplacesIt`
