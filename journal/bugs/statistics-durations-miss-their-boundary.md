# A stay of exactly four hours counted as longer

Found by a model tester. Of 6,000 patients with times to the minute, `(departed - arrived) * 24 > 4` selected 3,227, and pandas 2,393. The interval was ±1.

**Cause.** A date is a float64 of days, in which a time of day is not exact. A difference was wrong by about 1e-12, so a duration on a boundary fell on either side.

**Fix.** The difference of two dates, and a date plus a number, are rounded to the millisecond. Equal durations then have equal values.

**Cost.** One more pass over such a column.

**Test.** `TestDateArithmeticIsExactAtWholeHours`.
