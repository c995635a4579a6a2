# One commit stopped a shard's settlement for good

Found by a model tester.

**How it showed.** A commit whose uncharged set took over 16 MiB on one shard succeeded. No later decision of that group reached the shard, and `pomona status` exited with 0.

**Cause.** A run container can take 128 KiB where a bitmap takes 8. The queue kept the caller's encoding, and the router refused the resulting command at every try.

**Fix.** Oversized run containers are converted when a direct transaction's set arrives, and when a settlement is built, which also frees a queue that is blocked today. A shard's set is then at most about 2 MiB. The decision group counts how long each queue's head has stayed, and `status` fails after 30 s.

**Test.** `TestQueuedSetOfLongRunContainersIsCompacted`, `TestShardIsBlockedWhileItConfirmsNothing` and `TestBlockedSettlementIsAProblem`.
