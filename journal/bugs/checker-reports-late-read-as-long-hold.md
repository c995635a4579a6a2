# The checker reported a late read as a long hold

A 30-minute soak on a starved machine reported a hold of 623 s, against the promise of 60. Its logs were not kept, so the cause below is reproduced, not traced in that run.

**Cause.** The checker took the time at which the generator first read a decision for the time of that decision. Under overload, every transaction that gets no answer must be polled,
32 at a time for each decision group. A poll could wait in that queue for minutes, and then succeed at its first try.

**Reproduction.** 2,500 transactions a second for 200 s, with the cluster and the generator on one core, and a window of 20,000 records. 52,129 outcomes were first read over 60 s after
their owner had stopped, the latest after 336 s. Every one of those reads found the transaction ended or unknown, and no hold was left at the end. 389,935 were never read, so the run is invalid, and shows little about the ledger.

A second run, of 100 transactions a second, kept the polls on time and starved the ledger instead: each of three nodes was stopped and resumed independently, for 0.3 to 3 s at a time.
Of 14,920 transactions a tenth were abandoned, with a timeout of 30 s. The last reply that showed one undecided was requested 35.9 s after its reservation, and every end was read within 39.5 s.
Both runs failed their latency criteria, and had no violation.

**The ledger's code.** We found no way in which it forgets a hold:

| Suspect | Why not |
| --- | --- |
| Sealing or dropping history | Only decided records are sealed. An undecided one is in a table of its own, which every step of the clock scans. |
| Overload | A step of the clock is never shed. A settlement can be, and is sent again until the shard's cursor has passed it. |
| A lost queue entry | An entry is discarded only below a cursor that the shard has committed. A `Reserve` that arrives after its decision is refused. |
| Folding | It runs within a settlement, on charges that have already ended. |
| Retries | They return the existing transaction, and leave its deadline alone. |
| Changes of leader | Each loses the time by which the last step was applied late, less up to 1 s. That delays an expiry, by under 10 s in the second run. |

**A first fix was too loose.** It counted a case as unchecked if any of its polls had waited over 2 s, even if that poll found the hold open.

**Fix.** The generator records when it sent the last request whose reply showed the reservation undecided. After the limit, that is a violation. A decision that is received within the limit passes,
and anything else is unchecked, which makes the run invalid. The report's longest reservation no longer includes late reads. A direct transaction's limit now starts at its reservation, not at its owner's last retry,
and an outage that begins after the limit no longer extends it.

**Tests.** `TestReservationEndIsJudgedByItsEvidence` and `TestQueuedPollRecordsItsSendTime`.
