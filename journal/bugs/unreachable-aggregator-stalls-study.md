# An aggregator that no client reaches keeps its study for 70 s

**This bug is open.** A model tester found it. The aggregator reaches the ledger, so it renews its lease, and only the timeout for a study without clients' calls ends that.

**A fix was tried, and undone.** After a study's first round, the aggregator gave it up once an attempt had been due for 10 s and no client waited. The next release then came after 16 s, against 71 to 75 s.
But a second model tester ran Go programs that work for 10 to 14 s between rounds. Their healthy study moved in every round, and 3 of 7 rounds had an attempt aborted. If one hospital could not reach
the spare aggregator, every second round was charged without it. That is worse than a stall of 70 s.

An aggregator cannot tell busy clients from unreachable ones. A fix needs the clients' own evidence, such as a report to the ledger that their calls to the holder fail.

Test: `TestAggregatorWithoutClientsGivesItsStudyUpWithinALease`, which is expected to fail.
