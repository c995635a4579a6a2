# The benchmark's checker excused evidence that it had not read

**Found by** a model reviewer's comparison with version 4. After [a false alarm](unread-commit-counted-as-uncharged.md), the checker had lost its violation for a transaction that never ends,
counted a late end only if a request after the limit found it undecided, and allowed one charge for each commit whose outcome was unread. Those runs were still invalid, but a real defect looked like an overloaded harness.

**Cause.** Each undecided transaction has its own poll, and after an outage tens of thousands wait in one queue. The generator then had no evidence of the outcome or its time.

**Fix.** The ledger records no time of a decision: the access log has only the arrival of a commit or release, and nothing for an expiry. But each decision appends one record to its group's audit log, and a read of
the log's length is linearizable. The generator polls each length every 500 ms, and reads the logs after the run. A record's position then bounds its time, and the record supplies an outcome that no poll read.

- A transaction without a decision at the end is a violation, also if it is only unreadable, which version 4 left unchecked. It excuses no charge.
- A reservation that is not seen to end in time is a violation if it was undecided within one poll's gap of the limit, which includes every late end that version 4 reported from prompt polls.
- Version 4 also reported a transaction whose poll had only waited in the queue, or that the ledger never opened. Those were false alarms, and now pass on evidence.
- The log excuses only a poll that waited in the queue. A second model reviewer built a ledger whose `GetTransaction` fails for every expired transaction, which passed. That is now a violation.
- A log that shrinks, or has two decisions of one transaction, fails the run.

**Rejected.** More parallel polls would add load exactly while a group recovers. A decision time in the record would change the hash chain's format for the sake of a test.

**Cost.** Two small queries a second for each decision group, and a second pass over the audit log after the run.

**Evidence.** One run each, with a decision group killed for 15 s under 600 transactions a second, and each poll of a transaction delayed by 1.5 s to force the queue. The earlier checker left 683 reservations' ends
unchecked, so its run was invalid. This one checked all, and passed with a longest reservation of 30.9 s. A ledger that was built to expire transactions 35 s late gets violations that state 64.7 to 65.4 s.

**Tests.** `TestAuditLogSuppliesUnpolledDecisionsAndTheirTimes`, `TestReservationEndIsJudgedByItsEvidence`, `TestEachCheckFailsOnModifiedHistory`, and `TestRunRecordsSafeHistory` on a real ledger.
