# Postponed patients diluted the denied fraction

- **Found by:** a model tester.
- **How it showed:** A round that lacked most of its cohort still stated an upper bound for the denied fraction, although nobody had checked the missing patients' allowance.
- **Cause:** An agent leaves a patient out until it has looked up their policy. The ledger counted those patients in the cohort, and as not denied.
- **Fix:** If the postponed patients who are not held exceed 5% of the cohort, the fraction is shown as a lower bound. An agent no longer counts merged duplicates as postponed.
- **The first fix failed,** because it lacked that second part. One duplicate among six tokens marked a study without any fault as not fully measured.
- **Privacy:** The researcher learns one comparison with a step of 5%, as the fraction itself gives. It does not depend on who is exhausted.
- **Rejected:**
  - Leaving postponed patients out of the denominator. That paused a healthy study at 27 of 27, because agents know their exhausted patients first.
  - Letting each agent declare its report incomplete. One new patient at a small hospital would show to the researcher.
  - A lower bound whenever the unchecked patients could change the step. With few of them, that places the exhausted count within the step.
- **Limits:** Up to 5% of unchecked patients still count as not denied, so the stated bound can be one step too low. The limit of `max_denied_fraction` applies to the lower bound.
  An agent of version 4 also postpones duplicates and held patients, which can make the fraction a lower bound until it is upgraded.
- **Tests:** `TestDeniedFractionIsALowerBoundIfManyPatientsArePostponed`, `TestJoinPostponesAnUncheckedPatientButNoDuplicate`, and the script `statistics`.
