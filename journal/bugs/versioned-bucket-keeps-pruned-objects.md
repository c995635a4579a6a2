# In a bucket with versioning, pruning frees no space

- **Found by:** a model tester.
- **How it showed:** A deleted object stayed in the bucket as a noncurrent version.
- **Cause:** The store deletes by name, which adds a delete marker.
- **Decision:** This stays, and is no longer listed as a bug. An operator turns versioning on so that a deletion can be undone, and the ledger's nodes are the only ones that delete.
  How long to keep the versions is the operator's choice, for which S3 has lifecycle rules.
- **Rejected:** Deleting by version ID. It would make a wrong pruning final, and needs a right with which a compromised node could erase the archive for good. Under an object lock it would fail.
  Doing so only where the credentials allow it would silently remove the protection of everyone with broad credentials.
  Reading the bucket's lifecycle rules to warn: that needs further rights, and a false warning could not be cleared.
- **Cost:** Without a rule, such a bucket grows by all that the ledger writes.
- **Test:** `TestDeletionHidesAnObjectAndKeepsItsVersion`, which replaces an expected failure.
