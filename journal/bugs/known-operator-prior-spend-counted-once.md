# The operator's equal prior spends counted once

Found by a model tester. Two API calls stated 0.4 of the capacity for two hospitals, and 0.6 remained.

**Cause.** An absent `shares_prior_spend` meant true for the operator, for the sake of the first release's load generator.

**Fix.** It means false for everyone, as it already did in the command and the Go library.

**Cost.** An operator's program that repeats one total through the raw API must set the field, or its values are added.

**Test.** `TestEqualPriorSpendsAreAddedUnlessShared`.
