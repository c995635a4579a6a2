# The dashboard's projects, stalls and study pages

## Problem

The dashboard showed neither who had spent the allowance nor what a study had measured. Model testers also found four faults: the forecast assumed
that studies never end, a study without a trainer was only "waiting", a dead aggregator left the table, and the page stayed "Not ready" after
`dev down` and `dev up`. Studies accumulate for as long as the ledger exists, so the page must stay cheap with 150 running and 1,000 ended ones.

## Decisions

**A stall is derived from what the ledger already reports.** The aggregator knows whether a client waits, but sending that to the ledger would add a
field to every lease renewal. An attempt opens only while a client waits, so an overdue study without a recent attempt probably has no trainer. The page
says "probably", because an aggregator that cannot load the model looks the same. A study with recent attempts shows the latest one's reason.

*A wrong guess:* I first appended the cluster's first problem to each cause. With one shard killed, 150 rows read "no attempt opens; shard 1 has no
leader", although nearly all of them had no trainer, and the two studies with working trainers were not stalled. The banner already names the cluster's
problems, so a cause no longer does.

**The forecast adds up rates that end.** Each running study charges at its latest rate until it has run its rounds or spent its grant. Paused, queued and
unstarted studies have no rate or cohort, and guessing one would let an unapproved study move the forecast, which was [a bug before](bugs/dashboard-wrong-figures.md).
They appear in a bound without a time: the sum of all unspent grants, and the patients who have less than that.

**A researcher sees an upper bound of a study's spend.** The exact value reveals dropouts, so the ledger hides it. The bound is what the finished rounds
reserved, which follows from the specification. In a run with four clients and no dropout it was 1.5 times the spend.

**A study's metrics come from its attempts.** The list of models is shorter, but lacks unpinned evaluations, durations and patients. The page reads each attempt
once, 5,000 in a request at most, and only while it is open. A chart doubles its stride above 500 points, so memory does not grow with a study's length.
The cost is that such a chart can miss a spike.

**An ended study keeps only its last round.** Before, the first snapshot read 60 attempts of every study, within one timeout, and kept them. Now a snapshot
reads 100 ended studies at most, after the open ones. Their refusals and overhead have moved to their own pages.

**The dashboard remembers servers.** The ledger forgets an aggregator with its leases, and learns of trustees only from aggregators. A durable list would need a
command to retire a server. The cost of remembering in the dashboard is that it cannot list an aggregator that died before it started.

**It reads its configuration again when the ledger does not answer.** `dev up` takes new ports, because the old ones may be in use. The first version switched
after the failed snapshot, which cost one more timeout of 6 s. It now switches before the next one, and never to another principal.

**The token moved from the tab's storage to the origin's,** because a study's link opened in another tab had none.

## Measurements

A real cluster with 1,155 studies: 152 running, of which most had no trainer, 2 queued, and 1,001 ended, all but one without a round. One run of 20
snapshots each, on a shared machine with a load average of 56 on 32 cores, so the times are rough.

| | 54517a6 | Now |
| --- | --- | --- |
| First snapshot | 624 ms | 110 ms |
| Later snapshots | 13 to 64 ms | 43 to 103 ms |
| The dashboard's CPU for a later snapshot | 19 ms | 26 ms |
| Bytes sent for one | 268,281 | 8,652 with gzip, of 307,433 |
| Resident memory | 47 MB | 57 MB |

A later snapshot is slower: it also reads the policies and projects, and compresses. The similar names of these studies flatter gzip. Redrawing 300 rows took
53 to 250 ms in Chromium without a GPU, so the table now has 200. With one shard down a snapshot took 0.1 s, and with the catalog down 3 s, its timeout.

Each snapshot still lists every study with its specification, because `ListStudies` has no filter. That is the next cost to remove.
