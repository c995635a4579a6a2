# `restore prepare` took a paused ledger for a stopped one

Found by a model tester. The nodes resumed after the command, and the restore lost what they then committed.

**Cause.** Every failure to connect counted as a stopped node.

**Fix.** `prepare` refuses while two nodes, or the only one, accept a connection and leave the handshake unanswered. One of several is no
majority, and must not block a restore. A machine that sends nothing still looks like a destroyed one, so the operator revokes it.

**Cost.** None.

**Test.** `TestPrepareRefusesAPausedNode`.
