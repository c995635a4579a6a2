# Prior spend for a duplicate exhausted the person for good

Found by a model tester. A value of 0.001 for a duplicate left nothing, and neither a correction nor a repeated merge helped.

**Cause.** The value was judged at the duplicate's order, and the kept token stored the maximum of the duplicates' totals, which never fell
from unbounded.

**Fix.** A value for a duplicate is forwarded to the kept token and judged at its order. A merge of version 2 is converted when a
declaration or a repeated merge next reaches it, which frees such a person.

**Cost.** The import that converts a merge may list a conflict once, although the total ends unchanged.

**Test.** `TestDeclarationConvertsAMergeOfSecondVersion` and `TestPersonsMatchTheReferenceModel`.
