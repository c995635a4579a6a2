# Servers adopted a manifest late

Found by a model, while it fixed [the same for ledger nodes](manifests-started-node-serves-revoked.md). An aggregator, trustee or relay that started with an earlier
manifest file accepted revoked callers until its first poll was answered. A process that polled a cut-off node learned of a new manifest up to 30 s late.

**Cause.** The server started beside its first poll. A cut-off node's answer looked like any other, and a process changed nodes only every 30 s.

**Fix.** A server asks the ledger before it serves. If that takes over 2 s, it listens but refuses every call until the ledger has answered, so `status` still
learns that a trustee cannot reach the ledger. No round runs without the ledger anyway. Every 2 s a node checks that it reaches some group's leader. If not, it says so
in its answer, and the next poll goes to another node.

**Cost.** Such a start takes 2 s longer, and the server may refuse calls for up to 2 s after the ledger has returned. An idle node sends one more query every 2 s.

**Tests.** `TestServerAdoptsTheLedgersManifestBeforeItServes`, `TestServerUsesNoEarlierManifestWhileTheLedgerIsDown` and `TestPollLeavesANodeThatIsCutOff`.
