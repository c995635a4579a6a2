# Blocked receipt storage kept a node from exiting

Found by a model tester, in the new log of transaction keys. The node also answered reservations without their keys, and logged nothing.

**Cause.** The node's exit waited for the write in progress, and only a write's end or a full queue was reported.

**Fix.** The exit waits for 1 s, and a reservation that times out logs the warning.

**Test.** `TestBlockedKeyLogWarnsAndLetsTheNodeStop`.
