# Prior spend in later enrollments

The first enrollment fixed a patient's prior spend. If it stated none, a second hospital's value was reported as a conflict
and dropped, and the patient kept allowance that was already spent.

## Combining hospitals

| Rule | A states 0.3, B 0.5 | 4 hospitals import one file with 0.3 | Verdict |
| --- | --- | --- | --- |
| Maximum | 0.5 | 0.3 | Understates whenever each knows only its own analyses |
| Sum | 0.8 | 1.2 | Multiplies a shared total, irreversibly. The runbook's recovery and the acceptance program enroll in this way. |
| Once while all agree, and otherwise the sum | 0.8 | 0.3 | Chosen |

The column is defined as the patient's whole spend, so equal values confirm each other. A difference shows that someone's
knowledge is partial, and the sum is then the only bound. It stays the sum if the values later become equal, or raising 0.3 to
0.5 above would lower the total. What the rule cannot see is separate spends of exactly the same value.

## No room for it

Subtracting from the balance and stopping at zero loses the rest as soon as a hold is released. Letting the balance go negative
would put a sign into the loops over patients. Instead the shard charges what fits, marks the patient in a bitmap, and charges the
rest from each refund. A settlement pays one emptiness check while nobody is marked.

## Another order

A Rényi value bounds all lower orders, so it is used unchanged for them. Scaling it by the ratio of the orders holds only for a
Gaussian mechanism without sampling; in general it bounds no higher order. Refusing the row would leave the patient in
training with a known spend uncounted, and exhausting the allowance would make a mistyped `--policy` final. So the allowance is
zero until the same hospital states the value under the patient's own policy.

## Storage

A record for each patient and hospital would be the largest table of a shard. Nearly all patients have one value, which the
existing column holds, plus one bit for each hospital that declared it. Only the others get a record, on disk.
