# Separate prior spends of two merged tokens count as the higher one (open)

Found by a model tester. After a merge, a hospital stated 5 for the duplicate and 6 for the kept token. The total was 6.

**What the data cannot show.** The same two imports come from a hospital that learns of the merge, replaces the token in its file, and
raises its total from 5 to 6. The manual prescribes that step. No function of the imports is right for both.

| Rule | Result |
| --- | --- |
| Add the two tokens' later values | 11 for the hospital that followed the manual. No import can lower it, and stating the true total for one token adds the other's again. |
| Add them if one call has both | The result depends on how a file is split into calls. |
| The higher one stands, and each new value is a conflict | Chosen. It errs low, but the import exits with 1 and names the rows, and importing the sum corrects it. |

**Test.** `TestSeparateValuesAfterAMergeAreAdded`, as an expected failure.
