# Concurrent commands overwrote a key, or signed two drafts

Found by a model tester. Two `key create` commands both succeeded, and so did two `manifest sign` commands for one number.

**Cause.** Each checked and then wrote, without a lock. So did `certificate request`, `init` and `backup keygen`.

**Fix.** They hold a lock on the key's directory from the check to the write.

**Cost.** None.

**Test.** `TestOneOfConcurrentCreationsSucceeds`.
