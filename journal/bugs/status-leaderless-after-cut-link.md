# `status` reported groups without a leader after one cut link

Found by a model tester. The first `status` after the cut named no leader for the groups that the other node led.

**Cause.** It gave each group 1.5 s, and the router needed over 2 s to find another route. With [a cut in one direction](one-way-cut-denies-healthy-shard.md) that recurred.

**Fix.** The router needs about 1.3 s, and each group has 2.5 s.

**Cost.** `status` takes up to 1 s longer just after a group has lost its majority.

**Test.** `TestFirstStatusAfterACutLinkNamesTheLeader`.
