# `restore prepare` refused a possible count of unrecorded patients

A lead of a model tester, which a test confirmed. It needs a shard near its limit of slots.

**Cause.** Each shard retires its share of `--unrecorded-patients` and a margin, and the sum could exceed the limit.

**Fix.** The sum ends at the limit. A count above all free slots is still refused, now by the flag's name, because it would end enrollment
for good. So is a full shard with a patient whose receipt has no index.

**Test.** `TestMarginOfUnrecordedPatientsEndsAtTheSlotLimit`.
