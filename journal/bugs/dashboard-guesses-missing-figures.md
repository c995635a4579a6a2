# The dashboard guessed what it could not know, and had its own sums

Found by model testers, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "Spent at most" rose with a skipped evaluation, and a project's "Spent" differed from `project list` | The dashboard had its own formulas | It calls `ComputeSpentUnits` and `NewProjectBalance`, as the commands do |
| A study between the retries of an overloaded aggregator blamed the hospitals | Any stall without a recent attempt got that text | The cause is from `health.FindDelayCause`, which `study show` uses too, or the last attempt's reason, or unknown |
| Without a decision group, the forecast was 3 to 7 times too late | It added up the listed studies | The forecast and the exhausted patients are unknown unless every study was read |
| Without shards, "No patient is enrolled" | An empty scan looked like a complete one | The snapshot says whether every shard has answered. Otherwise a count is a lower bound, or unknown. |
| The tiles ignored the selected policy | They added up all policies | They show the selected one |
| A redraw moved the focus to another row | It found the link again by its text, which a study's refusals share | Each link has a key |

**Rejected.** A forecast from the cached studies of a missing group: a dashboard that starts during the outage has none, so "unknown" is needed anyway.

**Cost.** The table of projects no longer divides open grants into spent and unspent. The table of studies has that.

**Tests.** Those of `internal/tools/dashboard/figures_test.go`, three of them in Chromium, `TestStalledStudyShowsItsCause` and `TestSpendAndQueueMatchTheLedger`.
