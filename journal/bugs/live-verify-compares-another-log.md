# `audit verify --live` compared the copy with records that it had not verified

Found by a model tester. The command said that a rewritten log continues the copy.

**Cause.** It verified the cluster's log in one pass, and then requested the copy's last records again. A ledger could answer the pass from
the rewritten log, and those requests from the original.

**Fix.** The comparison is part of the verified pass. It also requires the same number of decision groups.

**Test.** `TestCopyIsComparedWithTheVerifiedRecords`.
