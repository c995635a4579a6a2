# Patients who needed 3.6% of the window lost half of their rows

Found by a model tester, with reads of 80 ms. A step of norm 4.4 was wrong by 3.5, with a warning.

**Cause.** Of a patient's tenth of the window, reading had a fixed 1.5% and computing 7%.

**Fix.** At a sampling rate of 1, reading may use the time that computing is not expected to need, up to 7% in all, and computing gets what remains of the tenth.

**Cost.** A round whose slow reads were cut short now takes longer.

**Open.** At a lower rate, the same change made 4 of a second tester's 36 charged rounds late, because the margin does not cover the variance of such reads. It was undone there.

**Test.** `test_reading_and_computing_share_a_tenth_of_the_window`, whose last case is expected to fail.
