# About 470 revocations filled the manifest file

Found by a model's review. After about 470 manifests that each revoked a key, the file exceeded 16 MiB, so no key could be revoked again.

**Cause.** Each manifest of the chain repeated all earlier revocations.

**Fix.** A chain that would exceed the limit is written in format 2, where each manifest states how many revocations it inherits. Digests and signatures do not change.
Shorter chains keep format 1, so earlier releases read every chain that they could before.

**Cost.** Earlier releases refuse format 2, so every party must be upgraded before a chain needs it. The limit of 2,048 manifests remains.

**Test.** `TestChainOfManyRevocationsFitsAManifestFile`.
