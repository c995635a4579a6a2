# Rounds without a finite gradient were applied

Found by a model tester. When every gradient given to `add_gradient` had a NaN, three rounds of pure noise were applied, and the study completed.

**Cause.** `Accumulator.AddSegments` counted the patient before it discarded the gradient, so the noise check saw a full count.

**Fix.** Such a patient is in neither the sum nor its count, as was already so for `train_study`. The default divisor is therefore lower by those patients.

**Test.** `TestAddGradientClipsExtremeValues`, and `TestPatientsEffectDependsOnlyOnTheirOwnOutcome`.
