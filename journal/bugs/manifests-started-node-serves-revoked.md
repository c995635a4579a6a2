# A node that missed a publication served revoked principals for 2 s

Found by a model tester, who read a budget as a revoked principal through a node that had just started.

**Cause.** Every process waited 2 s before its first poll for a manifest, and served meanwhile.

**Fix.** A ledger node asks every peer before it answers a public call. Aggregators, trustees and relays poll as they start.

**Cost.** While a peer hangs, a node's first answers wait up to 2 s.

**Test.** `TestNodeThatMissedAPublicationAsksItsPeersBeforeItServes` and `TestServerPollsAtItsStart`.
