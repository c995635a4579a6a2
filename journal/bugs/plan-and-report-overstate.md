# A plan said that a project could pay, and a report named a model that did not exist

Both were found by a model tester.

**The plan.** `study plan --target-share 0.5` said "yes" for a project with 0.24 left. It also did so for a project with nothing left, and a study whose creation was then refused.
It compared the remainder with the grant, which the study's limit bounds, and which is zero if no round fits. The verdict now says if it covers only some rounds, or none.
The plan also accepted the personal project of a researcher who owns another one, and now refuses it as `study create` does.

**The report.** For every statistics study, `study report` gave the same model hash, that of a constant placeholder, beside a receipt that a reader would take to cover the figures.
It now omits the hash, and says what the receipt shows.

**Tests.** The scripts `project.txtar` and `statistics.txtar`.
