# Patients who needed 3.6% of the window lost half of their rows

Found by a model tester, with reads of 80 ms. A step of norm 4.4 was wrong by 3.5, with a warning.

**Cause.** Of a patient's tenth of the window, reading had a fixed 1.5% and computing 7%.

**Fix.** Reading may use the time that computing is not expected to need, up to 7% in all, and computing gets what remains of the tenth.

**Cost.** A round whose slow reads were cut short now takes longer.

**Test.** `test_reading_and_computing_share_a_tenth_of_the_window`.
