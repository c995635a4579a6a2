# The review of statistics omitted their groups

Found by a model tester. `pomona agent review` showed a count that was grouped by `diagnosis` as `count`. An attribute is any expression, so the hospital
approved expressions that it had not seen. Their columns were listed, and standing approvals checked them.

**Cause.** The review reused a statistic's default name, which has no groups.

**Fix.** It adds each attribute with its values.

**Test.** `test_standing_approval_admits_statistics_on_its_columns`.
