# Servers adopted a manifest late

Found by a model, while it fixed [the same for ledger nodes](bug-manifests-started-node-serves-revoked.md). An aggregator, trustee or relay that started with an earlier
manifest file accepted revoked callers until its first poll was answered. A process that polled a cut-off node learned of a new manifest up to 30 s late.

**Cause.** The server started beside its first poll. A cut-off node's answer looked like any other, and a process changed nodes only every 30 s.

**Fix.** A server asks the ledger before it serves. Every 2 s a node checks that it reaches some group's leader. If not, it says so in its answer, and the next poll goes
to another node.

**What remains.** A server whose ledger does not answer within 2 s starts with its file, as a running one keeps its manifest during an outage. No round runs without the ledger.
A local copy cannot show a publication that the server missed. Waiting would leave a running server's exposure as it is, and a trustee could no longer tell `status`
that it cannot reach the ledger.

**Cost.** Such a start takes 2 s longer. An idle node sends one more query every 2 s.

**Tests.** `TestServerAdoptsTheLedgersManifestBeforeItServes` and `TestPollLeavesANodeThatIsCutOff`.
`TestServerUsesNoEarlierManifestWhileTheLedgerIsDown` is expected to fail.
