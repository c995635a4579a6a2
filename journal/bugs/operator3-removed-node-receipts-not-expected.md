# A restore did not expect the receipts of a removed node

Found by a model tester, before release. A node that had been replaced, but still ran, answered an API withdrawal and kept its only
receipt. A restore with all members' receipts undid it silently.

**Cause.** Any running node routes calls, but a restore can list only members.

**Fix.** A standby or removed node answers `UNAVAILABLE` to an enrollment, withdrawal or merge whose receipt it would have to keep.
It also refuses to add nodes: a standby kept the receipt of its own addition, so that both were lost together.

**Cost.** Such a caller must list a member's address. The libraries move to one by themselves.

**Test.** `TestStandbyRefusesAnAPIWithdrawal` and `TestStandbyRefusesItsOwnAddition`.
