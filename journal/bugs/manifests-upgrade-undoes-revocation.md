# An earlier manifest file undid a revocation of cluster version 2

Found by a model tester, who installed this release together with the first manifest file. The ledger served the revoked principal for good.

**Cause.** Version 2 stored only a manifest's digest, a started node did not ask its peers at once, and manifests never passed from callers
to the ledger.

**Fix.** A node asks its peers as it starts. If the catalog has a digest whose file the ledger lacks, the node logs an error, and takes the
file from the next operator, aggregator or trustee that has it.

If all nodes were upgraded at once, they still served until that call. So a node whose directory has no manifest now serves only once a peer that ran throughout, or the
catalog, confirms its own. Otherwise it answers only the calls that supply a manifest.

**Cost.** The last digest may be of a failed publication, so a manifest that removes a trustee must be pinned by hand. After such a failure, an upgrade of all nodes at
once needs another publication before it serves. A rolling upgrade does not.

**Tests.** `TestCallerSuppliesAManifestOfWhichTheCatalogHasOnlyTheDigest`, `TestUpgradeWithAnEarlierManifestFileKeepsTheRevocation` and
`TestUpgradedNodeServesOnceAPeerOrTheCatalogVerifiesItsManifest`.
