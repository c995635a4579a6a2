# A running dashboard omitted an aggregator that had died

Found by a model tester, who started the dashboard, killed an aggregator and then opened the page. The table of servers lacked it, and there was no warning.

**Cause.** The ledger keeps no record of an aggregator without leases, so the dashboard remembers those that it has seen. But it asked only while a page was visible.

**Fix.** Without a viewer, it reads the status at its start and every 30 s.

**Test.** `TestServerThatFailsWithoutAViewerStaysInTheTable`.
