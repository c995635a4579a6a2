# A new study was granted before the earlier ones were counted

The design listed this as a limit, and a model tester reproduced it on the real state machines. After an upgrade, a project with three studies
of 0.1 and a share of 0.35 got a fourth. The window lasted until the catalog's leader had adopted every study, so as long as a decision group was down.

**Cause.** The catalog could not tell a project without studies from one whose studies it had not heard of.

**Fix.** The catalog refuses the first grant until its requester has seen that no decision group has a study without a grant, and then stores
that fact. A flag in each node's memory was rejected: after any restart, one decision group that is down would block the studies of all others.

**Cost.** The ledger's first study needs every decision group. A node that has not learned of version 4 yet still creates a study as version 3
does, and that study is adopted.

**Tests.** `TestNoGrantPrecedesTheAdoptionOfExistingStudies` and `TestAdoptionIsCheckedOnlyOnce`.
