# Two silent nodes made every trustee look failed

- **Found by:** a model tester.
- **How it showed:** With two adjacent nodes of five paused, every `status` called all trustees failed, while rounds were released.
- **Cause:** A trustee's check allows 1.5 s, and a small call moved on after 750 ms. A call that reached its deadline recorded no failure, so the next one started at the same two nodes.
- **Fix:** At its deadline, a call records each node that has been silent for its silence timeout. `GetLayout`, which a node answers from memory, moves on after 400 ms.
- **Cost:** A call that times out on a slow ledger makes its client forget the leaders on those nodes, until the next answer names them.
- **Tests:** `TestCallThatTimesOutRemembersTheSilentNodes`, `TestHealthCheckReachesTheThirdNodeInTime`.
