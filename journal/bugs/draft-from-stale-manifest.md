# A draft built on a superseded manifest

Found by a model tester. After a hospital had published manifest 2, the operator's `manifest draft` wrote another manifest 2, which no trustee would sign.

**Cause.** A user's manifest file changes only when a command calls the ledger, and `draft` did not.

**Fix.** Without `--manifest`, it first asks the ledger, for up to 2 s. It still works offline.

**Test.** `TestDeploymentPage`.
