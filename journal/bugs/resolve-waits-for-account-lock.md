# `resolve` failed, and delayed a shutdown, while the account was locked

Found by a model tester. While another process held the account's lock, `open_study` failed after 20 s, and the agent ignored SIGTERM as long.

**Cause.** `ResolveTokens` waited for the lock without its context, and the timeout had the code `failed`, which no program retries.

**Fix.** The wait ends with the context, and the timeout has the code `unavailable`.

**Tests.** `testShutdownWithLockedAccount`, `TestWaitForLockEnds` and `TestLockedAccountIsUnavailable`.
