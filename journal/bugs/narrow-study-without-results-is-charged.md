# A study of under half of a table was charged for every round without a result

Found by a model tester, with a bundle whose loss was NaN for every real patient, at 1,000 patients in each hospital and a noise multiplier of 8.
The runners held it after 3 rounds. With `where = "age < 50"`, which selected about 400, all 12 rounds were charged, and `pomona agent status` showed no cause.
The charge stayed within the approval.

**Cause.** The noised count of failed patients was compared with half of the admitted ones. The number of selected patients is secret, so the decision cannot use it.

**Fix.** In a bundle's count an omitted patient weighs 1/2 and a failed one 1. That count exceeds half of the sample exactly if most selected patients fail, so the
test needs no secret denominator. It looks for a shift of two deviations, which leaves a margin for a study that selects nobody. Its increment has no upper bound, so
one round suffices instead of three. `pomona agent status` has the exact count, which stays in the hospital.

The charge still covers the count: against a patient who contributes zero, an omitted one shifts it by 1/2 and the sum not at all. There are two prices. An omitted patient is
no longer the same as one who contributes zero, so the divergence between leaving a patient out and training on them is 1 + (0.5/1.05)² = 1.23 charges. And a bundle with
fewer patients than about 15 times the noise multiplier stops later than it did, because it must be told from one that selects nobody: at 5 times, by calculation, after 15 rounds instead of 4.

**Why one round must be charged.** Suppose that an agent never uploads if every real patient's result is NaN, and does if none is. Replace the patients' records one at a time,
from the first table to the second. The probability of an upload goes from 0 to a positive value, so one replacement takes it from 0 to above 0, and the service can see that. No finite
epsilon covers it, let alone a charge of zero. With a delta, n replacements move an uncharged probability by at most n times delta. So an uncharged decision can use only rows that are no patient's.
The package already makes it: it refuses a program that has no finite gradient for its fictitious examples.

We did not add a rehearsal on generated rows with missing values. It would refuse programs that are right for tables without any, and whether a table has one is a fact about the records.

**Tests.** `TestFailureOfAllSelectedPatientsEndsParticipation`, `TestBundleThatSelectsNobodyNeverEndsParticipation`, `TestScoreOfABundleHasFullNoise` and
`test_program_without_finite_results_waits_for_another_approval`.

**A model tester's review.** A model tester who wrote none of this checked the [argument](../../docs/privacy-officer/privacy.md#leaving-over-failed-patients) against the code.
**Verdict: the charge covers the count.** One patient moves the doubled count by at most 2, its noise has a deviation of at least 2.1 z′, and it is drawn once, only after a charged upload.
No patient can be both omitted and failed. The test's other inputs are public, and the factors 0.97, 1.23 and 1.9 are right.

A simulation of the test ran 4,000 hospitals of 1,000 patients for 200 rounds. None left with nobody selected, with no failure, or with half of the selected patients failing.
If all 320 selected ones failed at z′ = 8, the median hospital left after 1 round, and with 40 after 8. **One round holds only without sampling:** with 400 at a sampling rate of 0.1 it took 18, which are cheaper.

`study report` had called two data sets neighbors if one lacks a patient's records. In a bundle that pair can differ by 1.23 charges, so the report now states the relation that is proven: the patient contributes zero.
