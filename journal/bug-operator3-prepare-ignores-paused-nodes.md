# `restore prepare` took a paused ledger for a stopped one

Found by a model tester. The nodes resumed after the command, and the restore lost what they then committed.

**Cause.** Every failure to connect counted as a stopped node.

**Fix.** `prepare` refuses while an address accepts a connection and leaves the handshake unanswered. A machine that sends nothing still
looks like a destroyed one, so the operator revokes it.

**Cost.** None.

**Test.** `TestPrepareRefusesAPausedNode`.
