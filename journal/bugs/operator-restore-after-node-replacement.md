# A restore after a node's replacement never served

Found by a model tester. The nodes awaited the removed one, and its replacement was refused.

**Cause.** `apply` took the nodes from `ledger.nodes`, which describes the first day.

**Fix.** A prepared restore keeps the lost cluster's nodes. If the unedited list names a removed one, `apply` places the lost cluster's
members instead.

**Test.** `TestRestoredNodesFollowAReplacement`.
