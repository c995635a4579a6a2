# A revoked relay delayed its agents' manifest

Found by a model tester. An agent adopted the manifest that revoked its relay after 29 s.

**Cause.** The ledger refused the relay, which kept reporting its old sequence, and agents skip their polls on that report.

**Fix.** A relay reports its sequence only within 5 s of an answer from the ledger.

**Cost.** While a relay cannot reach the ledger, its agents poll for themselves.

**Test.** `TestRelayReportsOnlyAConfirmedManifest`.
