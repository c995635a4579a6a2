# A revocation removed the ledger's majority for good

Found by a model tester. Revoking two of three nodes by name, instead of their old certificates, was published, and no command could undo
it.

**Cause.** Nothing compared revocations with the placement.

**Fix.** `publish` refuses revocations by name that leave some group no majority.

**Cost.** None.

**Test.** `TestPublicationKeepsEachGroupAMajority`.
