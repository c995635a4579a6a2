# `backup verify` failed on a healthy ledger of version 4

- **Found by:** a model tester.
- **How it showed:** In the first step of the upgrade, this release's `verify` waited 14 s and failed with "no location has the pinned version", if any study had evaluated since the last snapshot.
- **Cause:** [The check for lost pins](verify-misses-lost-pin.md) expects each pinned version within seconds. Version 4 archives it only with its next snapshot.
- **Fix:** If the archived catalog's cluster version is below 5, `verify` lists those versions and succeeds.
- **Rejected:** The decision group's own version, which can trail the cluster's and would then excuse a real loss. Omitting the versions: a restore would lose them.
- **Cost:** During the upgrade, a missing pinned version that an upgraded leader had written is only listed. A damaged one is still an error.
- **Test:** `TestVerifyAcceptsAPinThatAwaitsASnapshotOfFourthRelease`, on the released archive with one more pin. `TestPinnedVersionThatNoLocationHasIsNamed` covers version 5.
