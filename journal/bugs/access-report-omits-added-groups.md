# An access report omitted the records of added decision groups

Found by a model tester. A node was paused while groups were added and used. `audit access` called it as it resumed, printed 50 of 60 direct
transactions, and exited with 0.

**Cause.** The command took the count of groups from `GetLayout`, which a node answers from its cached placement. That was thought to lag by a
fraction of a second, but a paused or partitioned node lags for as long as its fault lasts.

**Fix.** The count comes from the head of decision group 0, a linearizable read, as it does for `audit verify`. `GetLayout` stays local, because
servers use it as a probe. The command of version 3 still uses it.

**Test.** `TestAccessLogIncludesGroupsThatTheNodeLacks`.
