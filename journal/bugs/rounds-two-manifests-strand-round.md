# Two trustee replacements stranded a round

Found by a model tester. A round that committed just after both publications had two removed trustees among its three signers, and was never
released.

**Cause.** `publish` checked only the rounds that were already charged, and the ledger committed whatever an aggregator's old committee
signed.

**Fix.** A node refuses a commit unless its signers are a quorum of the current committee. A round then survives the next manifest whenever
it commits. For a commit that is in flight, or passes through a node that is behind, the next removal first writes `RequireManifest` to
every decision group, which then refuses commits that were checked under an earlier committee. That bound names the manifest in force, not
the offered one, so a publication that fails leaves nothing to undo. An aggregator fails a round that is already stranded, with the reason.

**Cost.** An attempt that the old committee has signed is retried, uncharged, even if it could have been released. A removed trustee can no
longer be added back to rescue a stranded round.

**Test.** `TestRemovedTrusteesCannotCommitARound`, `TestNodeWithAnEarlierManifestCannotCommitARound` and
`TestRoundWhoseSignersWereRemovedEndsWithAReason`.
