# An earlier manifest file undid a revocation

Found by a model tester. The ledger nodes restarted after their configurations were copied again, and served a revoked principal for good.

**Cause.** The manifest lived only in the nodes' files. The catalog stored digests, which no node compared with its own.

**Fix.** From cluster version 3 the catalog stores the signed file, compressed, and a node adopts it from its own replica. A voter also
records a manifest that arrived by a pin or before the upgrade. That alone left a window after each start, and none of it reaches a node
outside the catalog before it serves, so each node also keeps a copy in its data directory, which it reads before it listens. `manifest
show` fails if the ledger is behind the caller.

**Cost.** One more file for each node, and a local query every 2 s.

**Test.** `TestRestartWithAnEarlierManifestFileKeepsTheRevocation` and `TestCatalogStoresAPinnedManifest`.
