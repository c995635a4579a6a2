# A restore applied a merge in a direction that the ledger refuses

Found by a model tester. The operator typed the tokens in the wrong order during the outage, and the restored person was exhausted for good.

**Cause.** A restore applies an interrupted merge, and no ledger had checked this one.

**Fix.** The receipt shows that the call never reached the catalog. The restore then keeps the token with the lower Rényi order, as for a
merge in the access log. Omitting the merge would be wrong if the call repeats one without a receipt.

**Test.** `TestRestoreKeepsTheLowerOrderOfAnUnsentMerge`.
