# A restore only warned of a missing manifest, and failed on an abandoned one

Suspected by a model tester. A backup of cluster version 2, restored with an earlier manifest file, undid revocations. A backup from a host
with a pinned manifest that was never published could not be restored with the published one.

**Cause.** Such a backup has only digests. Any difference between the index's chain and the configuration's was an error.

**Fix.** `restore prepare` refuses a manifest that is earlier than the last digest. It ignores a rival in the index unless the catalog
contradicts the configuration's.

**Cost.** A digest of a failed publication needs `--ignore-missing-manifest`.

**Test.** `TestRestoreAdoptsThePublishedManifestOrFails`.
