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

**Why that is a limit, and no bug.** Take two histories. In one, the catalog's nodes are down and nothing is published. In the other they are cut off, and publish a
revocation. The remaining nodes and a starting server receive the same messages in both, so they decide alike. There are three ways out:

| Design | Price |
| --- | --- |
| A starting server waits for the catalog | Rounds stop at the first restart during an outage of the catalog. The cut-off nodes and the running servers still accept the revoked key. |
| A manifest is a lease that the catalog renews | Every outage of the catalog that outlasts the lease stops the whole service. |
| A publication first needs a majority of every group | A stolen key cannot be revoked anywhere while one shard is down, which whoever holds a node's key may be able to cause. |

Each gives up a guarantee that matters more often. So `publish` names the nodes that it missed, and [the manual](../../docs/operator/identity.md#nodes-that-miss-a-publication)
says to stop or pin them if the revocation is urgent.

**Cost.** A server that starts with the whole ledger serves only after the first election, and up to 2 s later if a node is silent.
Without the catalog it serves 1 s later.

**Tests.** `TestNodeWithoutAQuorumConfirmsNoManifest`, `TestUnverifiedNodeConfirmsNoManifest` and `TestStartingServerPrefersANodeThatReachesTheCatalog`.
`TestNodeThatMissesAPublicationIsReportedAndCatchesUp` has the remaining case.
The README lists it as an open bug, and `TestNodeWithoutTheCatalogConfirmsNoEarlierManifest` is the expected failure.
