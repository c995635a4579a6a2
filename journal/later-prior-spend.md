# Prior spend in later enrollments

The first enrollment fixed a patient's prior spend. If it stated none, a second hospital's value was reported as a conflict
and dropped, and the patient kept allowance that was already spent.

## Combining hospitals

| Rule | A states 0.3, B 0.5 | 4 hospitals import one file with 0.3 | Verdict |
| --- | --- | --- | --- |
| Maximum | 0.5 | 0.3 | Understates whenever each knows only its own analyses |
| Once while all agree, and otherwise the sum | 0.8 | 0.3 | Built first. It understates separate spends of the same value. |
| Sum | 0.8 | 1.2 | Chosen |

We first took equal values to confirm each other. But hospitals that each ran a study with the same textbook parameters state
exactly equal values, so that coincidence is likely, and it breaks the lifetime bound. The sum only wastes allowance.

A caller who knows that it repeats one total sets `shares_prior_spend`. The field's absence means true for the operator only.
The first release's load generator repeats each total for each hospital with the operator's certificate, and an unconditional
sum would multiply those values. The command and the Go library always send the field.

A value from cluster version 1 has no hospital. Adding every repetition would double the prior spend of each patient with two
hospitals at the first routine import. So one repetition is free, and only for a hospital that had already enrolled the patient.
If that hospital was not the source, the total is too low until the source imports again, which the upgrade requires anyway:
version 1 dropped every later value.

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
