# A repeated merge never returned for a frequently charged patient

Found by a model tester, before release. At 1,400 transactions a second on the kept token, every call reported a finished merge as unfinished.

**Cause.** Every read of such a token is provisional, and a merge waited for one that was not.

**Fix.** A finished merge does not wait for its kept token. It counts that token's unresolved holds as charged, because one may precede the
merge, and a statement without it would lower the stored overlap.

**Cost.** Under such load, a repeated merge that corrects an overlap of version 2 may leave it slightly too high, until it is repeated.

**Test.** `TestRepeatedMergeFinishesBesideAnUnresolvedHold`.
