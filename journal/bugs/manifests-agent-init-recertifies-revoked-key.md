# `agent init NEW_NAME` certified a revoked key again

Found by a model tester. After an agent's revocation, `agent init` with a new name in the same directory kept the stolen key.

**Cause.** The check for another principal's directory ran only if the existing certificate was valid, and a revocation names a key
only together with its principal.

**Fix.** `agent init`, `certificate request` and `certificate issue` read the name in the existing certificate or request without
verifying it, and refuse that key for another name. Nothing certifies a key that a revocation lists.

**Cost.** A new name at an existing path needs `--replace-key`.

**Test.** `TestRevokedKeyIsNotCertifiedUnderAnotherName` and `identity.txtar`.
