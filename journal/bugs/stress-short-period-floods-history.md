# A period of milliseconds flooded the audit log

Found by a model tester. A study with a period of 10 ms and too few hospitals recorded 1,799 attempts in 20 s.

**Cause.** Each backoff ended at the next slot.

**Fix.** With a period below 1 s, the delay after a failed or shed attempt doubles up to 1 s, whatever the slots.

**Cost.** Such a study resumes up to 1 s late. While it fails, it still records one attempt a second, as a period of 1 s does.

**Tests.** `TestShortPeriodDoesNotDisableTheBackoff`.
