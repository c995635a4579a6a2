# Prior spend as a function of a set

Five bugs had one cause: a declaration changed a running total, so the result depended on the order of imports, retries and merges.
From version 3 a token stores the set of its values, each with its hospital, Rényi order and shared flag, and `sumPersonPriorSpend` computes
the total. Adding to a set is commutative and idempotent, so imports, retries, forwarded values and restores need no rules of their own.

## Merges

| Design | Verdict |
| --- | --- |
| Each token keeps its total, and the kept token adds them | Version 2. Restating a duplicate's value for the kept token doubles it. |
| The merge adds each hospital's two values into one | Breaks shared values. With 3 shared by A and B, and 4 by A and C, the hospitals have 7, 3 and 4, which add up to 14 and not 7. A repeated step would also add twice. |
| Each value records how many duplicates its token had | Chosen |

The catalog appends a duplicate's tokens to the kept token's, so every earlier person is a range of that list. A hospital's spend is its highest
sum over disjoint ranges. Values from before a merge therefore add, and a later one competes with their sum. A duplicate takes no further
values, so the kept token's copy of them stays complete, and a chain of merges is recomputed from each token's own set.

The order of a declaration and a merge must still matter: 4 for each token before it is 8, and after it is 4. A hospital that had values for both
tokens, and raises only one after the merge, states less than its sum. The import lists that row as a conflict.

## Shared values

Version 2 counted a shared 7 and another hospital's unshared 7 once if the unshared one came first, and twice otherwise. They now count once,
which is what the flag asserts. If one hospital states a value both ways, the unshared statement stands, because that is the higher total.

## Checks

`TestPersonsMatchTheReferenceModel` runs declarations, withdrawals, transactions and merges on real shards, with interrupted calls, repeats and
delayed commands. Its first run found that a chain of merges hid a withdrawal, in 4 of 300 seeds. After that fix it passed 4,000.
