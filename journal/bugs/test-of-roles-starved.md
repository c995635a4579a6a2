# `TestEveryCallAgainstEveryRole` failed on a busy machine

Found by a model that ran the tests under load. A handshake timed out, or the server was silent for 2.4 s.

**Cause.** The test makes about 500 calls without retries, with the client's failure timeout of 2.25 s. Its node shared one process with the clusters of the parallel tests,
whose goroutines and garbage collections (up to 1.7 s each) kept it from running. With 32 parallel tests on four cores, and the race detector, it failed at once.

**Fix.** The two tests that use this client no longer run beside the others. Their calls, timeout and assertions are unchanged.
