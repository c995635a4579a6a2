# `status` said ready while no round could run

Found by a model tester. Two trustees had pinned an unpublished manifest that replaces a trustee. Every attempt aborted, and all trustees were listed as up.

**Cause.** The health probe did not compare committees. The ledger's probe of an aggregator also accepted an answer from any aggregator.

**Fix.** A trustee answers a probe with its committee's hash, and has failed if the aggregator's differs. The ledger requires the certificate of the lease holder.

**Cost.** A trustee of an earlier release sends no hash, and is not compared. While a new manifest spreads, a trustee may show as failed for a few seconds.

**Tests.** `TestTrusteeOfAnotherCommitteeIsNotAvailable` and `TestAggregatorThatAdvertisesAnothersAddressHasFailed`.
