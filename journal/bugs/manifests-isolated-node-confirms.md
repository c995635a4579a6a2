# A cut-off node confirmed a server's earlier manifest

Found by a model that read [the previous fix](manifests-adopted-late.md). A server that started with an earlier file accepted revoked callers once any node had
answered, even one that had missed the publication.

**Cause.** `FetchManifest` ignored `Pomona-Isolated`. A node also omitted that header from its start until its first failed check, and while its own manifest was
unverified.

**Fix.** A marked answer is adopted but confirms nothing, and a server that still refuses calls asks the next node after 100 ms. A node marks its answers until it
has reached a leader and then asked its peers, and while it is unverified.

A model tester then cut off two of five nodes that led one shard, and they confirmed the earlier manifest. Such a node now marks its answers with `catalog`, so every
poll moves on, and a starting server asks other nodes for 1 s first. A trustee that reached all five had accepted a revoked caller after 9 of 60 starts, and now after none.

**What remains.** A process that reaches only such nodes keeps the earlier manifest, as they do. Only the catalog can exclude a publication. To
those nodes, a catalog that has published without them looks like one that is down, and rounds must continue without the catalog, also after a server's restart.

**Cost.** A server that starts with the whole ledger serves only after the first election, and up to 2 s later if a node is silent.
Without the catalog it serves 1 s later.

**Tests.** `TestNodeWithoutAQuorumConfirmsNoManifest`, `TestUnverifiedNodeConfirmsNoManifest` and `TestStartingServerPrefersANodeThatReachesTheCatalog`.
`TestNodeWithoutTheCatalogConfirmsNoEarlierManifest` is expected to fail.
