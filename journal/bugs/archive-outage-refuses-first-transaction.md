# An outage of the archive refused a leader's first small transaction

Found by a model tester. The manual says that small transactions continue up to `max_unarchived_share`.

**Cause.** A leader does not know which costs its predecessor answered, so it answers none until the predecessor's entries are archived.
It took the entry before its own first transaction as the end of those. If that transaction came during an outage, any unarchived entry
of the same term blocked it and all later ones. The existing test hid this with a transaction before the outage.

**Fix.** The leader records its applied position when its term starts. A group that changes its leader during the outage still refuses, and the manual says so.

**Test.** `TestFirstSmallTransactionOfATermContinuesInAnOutage`.
