# With two studies, an agent left out patients whom the round then charged

Found by a model tester. Near the end of their allowance, 400 patients were charged for a sum that had none of them.

**Cause.** Another study's upload, made during the join, still held its worst case in the account, although the ledger had committed less.

**Fix.** The account asks the ledger about such uploads before it leaves an admitted patient out. That precedes the sample. If the other round is
committed but unreleased, or the ledger does not answer, the client drops out uncharged, and its next join does not name those patients.

**Cost.** Up to 1 s of such a round's window, or the attempt.

**Open.** If the other round is undecided, the ledger holds as much for it as the account does. The account then differs because it is strict, has
uploads of unknown outcome, or the ledger is wrong, and it overrides the admission as promised. Three fixes were built, and run on a strict account with a mock
ledger. Two studies joined together for 50 rounds, and each round added a patient with five rounds of allowance. Without a fix, 48 charged patients were omitted.

| Attempt | Result |
| --- | --- |
| Drop out instead of omitting | None omitted, but the second study lost 16 of its 50 uploads. If that aborts the attempt, other hospitals' strict accounts count it for all their patients. |
| Reserve the allowance in memory from the start of a join | None omitted by one agent, but 48 by two that share the account. Three studies at their ceilings kept a fourth from 3 of a patient's 5 rounds. |
| The same, except for patients whom the ledger last denied to that study | The fourth study got all 5 rounds. Two agents still omitted 48. |

A fourth prototype recorded each join in the account's file as a pending upload, which version 2 agents also honor, and released it at the admission. It ran with two
agents that shared a strict account, a mock ledger and one patient. The omissions fell from 1 to 0, but it was not kept:

- The record of an agent that stops during a join cannot be told from an upload. Five such joins used all five rounds of the allowance, with nothing uploaded.
- A study to which the ledger denies the patient holds their last round during each of its joins. With overlapping joins, the other study named the patient in 0 of 50.

A new kind of record that expires would avoid the first failure but not the second, and version 2 agents would not honor it. That was not built.
No spend is understated, and the charge is not repeated while the account omits the patient, because the next join does not name them.

**Tests.** `TestHoldSettlesUploadsThatBlockAdmittedPatients` and `TestUploadChargeFollowsTheAttempt`. `TestStrictAccountOmitsNoAdmittedPatient` is expected to fail.
