# A node with an empty disk verified its peers' outdated manifest

Found by a model tester. All nodes were upgraded together with an earlier manifest file, one started empty, and a revoked principal
withdrew a patient.

**Cause.** A node without a placement counted as verified, and its peers took its word.

**Fix.** Only `ledger init` and `restore apply` accept a manifest without verification. An empty node waits for a peer or the catalog.

**Test.** `TestEmptyNodeVerifiesNoPeersManifest`.
