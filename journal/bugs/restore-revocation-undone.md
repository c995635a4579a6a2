# A restore undid revocations

Found by a model tester. Nodes that were rebuilt from the installation's files served a removed hospital.

**Cause.** A backup recorded only the deployment's ID.

**Fix.** A backup has the manifest in its catalog and its index. `restore prepare` stores the newest of those and its caller's, and `restore
apply` adopts that before it imports.

**Cost.** A backup of version 2 has only digests, so there the caller's manifest is the only source. `prepare` warns if that is behind. It
cannot refuse, because such a digest may be of a publication that failed.

**Test.** `TestRestoreWithAnEarlierManifestFileKeepsRevocations`.
