# With three tokens, a repeated import hid its conflict

Found by a model tester, in [the earlier fix](repeated-import-hides-conflict.md). Two duplicates had 2 each and the total was 2, but only the first import exited with 1.

**Cause.** A forwarded value does not name its duplicate, so the kept token's shard took one duplicate's new value for another's equal one from before the merge.
After a further merge, it also ignored the total that the hospital had stated for the kept token.

**Fix.** The shard of one of several duplicates itself reports a value from after the merge. An earlier total still covers the duplicates that it had.

**Cost.** A total for a token that later became a duplicate is a conflict until the hospital states it for the kept token.

**Test.** `TestHiddenValueOfThreeTokensStaysAConflict`.
