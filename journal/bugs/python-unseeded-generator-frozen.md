# A trace froze the draw of an unseeded generator

Found by a model tester. If `forward` called `np.random.default_rng()` for a rare branch, every batch took the branch of the trace.

**Cause.** The tracer compared only the states of generators that existed before the call.

**Fix.** A profile function detects calls of `os.urandom` and unseeded Python generators, and such a model takes the loop.

**Cost.** One more synthetic call for each row count.

**Test.** `test_draw_that_rarely_matters_is_not_frozen_into_a_trace`.
