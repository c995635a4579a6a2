# A node kept asking a revoked voter for manifests

Found by a model tester. A node that was down during a publication served revoked principals indefinitely.

**Cause.** A node outside the catalog asked one voter until a call failed. A revoked voter never gets the manifest, and keeps answering.

**Fix.** Each poll asks the next voter.

**Cost.** Each node keeps a connection to every voter of the catalog, instead of one.

**Test.** `TestNodeDoesNotKeepAskingARevokedVoter`.
