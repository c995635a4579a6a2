# A restore undid a lowered ceiling

Found by a model tester. One transaction then held 24% of an allowance under a ceiling of 1%.

**Cause.** A change of a policy left no record.

**Fix.** It has a receipt, and a restore applies the newest ceiling if that is lower than the backup's.

**Cost.** A raised ceiling, and a pin of a model, must be repeated.

**Test.** `TestRestoreKeepsSaltKeyAndLoweredCeiling`.
