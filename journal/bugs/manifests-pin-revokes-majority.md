# A revocation by name could still remove the ledger's majority

Found by a model tester. `manifest pin` accepted the revocation of two of three nodes, and `publish` that of one while another was down.

**Cause.** Only `publish` counted a group's voters, and it counted a stopped node as one that remains.

**Fix.** On a ledger node's file, `pin` refuses to revoke that voter, or a majority of a group in its cached placement. `publish` asks the
nodes, and revokes an available voter only if an available majority remains.

**Cost.** Such a pin, as before a restore, needs `--in-force`.

**Test.** `TestPinOnALedgerNodeRefusesItsLockout` and `TestPublicationCountsAStoppedNodeAsLost`.
