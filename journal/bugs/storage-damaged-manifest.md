# A damaged MANIFEST lost committed charges

Found by a model tester. After one bit of a stopped node's Pebble `MANIFEST` was inverted, the node started, took its shard back, and let 1,000
exhausted patients spend 197% of their allowance.

**Cause.** Pebble takes an invalid record for a torn tail, drops the tables of that edit, and replays its newest write-ahead log on the rest.
Checkpoints are incremental, so the store had the newest applied index without an earlier checkpoint's keys. Recovery compares only logs.

**Fix.** Each write of a group sets a key with its sequence number and deletes its predecessor's; the first also sets a permanent key. A start
requires exactly those two keys. A digest of the key space would need a read before each write, and the previous release would leave it stale
after a rollback. It leaves the chain valid. That release's own writes have no links, so each start flushes a link after them.

A directory without Pebble's marker file or the owner record is refused too; Pebble used to create a new store there, and delete the tables.
Pebble's panic for a damaged blob file becomes the storage error when a read meets it.

A start also refuses a manifest in which a valid record follows an invalid one, which covers the earlier release's writes.

**Cost.** Two small operations in each write, and one flush and one read of the manifest at each start.

**What remains.** Only the comparison of replicas, which now follows every start, finds two kinds of damage to an earlier release's store. Damage to the manifest's last
record has the same bytes as a write that a power loss tore. And once that release has opened a damaged store, Pebble has rewritten the manifest and deleted the tables.

**Tests.** `TestDamagedFileStopsNodeOrIsHarmless` deletes, truncates and inverts every kind of file at four offsets, and truncates the manifest every 128 bytes.
`TestOpenDetectsEveryLostWriteThatAnotherFollows` loses every subset of five writes. `TestOpenRefusesDamageBeforeTheManifestsLastRecord` inverts a bit of each byte, and tears the file at each.
`TestChainStaysValidUnderEarlierRelease` covers a rollback.
`TestDamagedMetadataFileStopsNodeOrIsHarmless` damages every other file of a node's data directory.
Version 4 [also refuses](../leads-of-version-3.md#damage-to-the-last-record-of-pebbles-manifest) a damaged last flush.
`TestOpenRefusesDamageThatAnEarlierReleaseHasOpened` is the expected failure.
