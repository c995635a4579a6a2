# Watching a cluster without slowing it

The dashboard, the metrics and the limits had one constraint: no measurable cost in a round, and no way around a role's
permissions. All figures are from a 32-core AMD EPYC machine that other work kept at a load of 35 to 45.

## Where the dashboard runs

A page served by the ledger nodes would need client certificates in the browser, and a second copy of the role checks. So
`pomona dashboard` is an ordinary API client that serves loopback. It cannot show a researcher a count, because the ledger
never sends one. The price is a local port, which needs its own guards. The token is in a header because browsers send a
host's cookies to all of its ports, and the command starts no browser because the URL would show in the process list.

## What the API lacked

| Need | Options | Chosen |
| --- | --- | --- |
| Remaining allowance | `ListBudgets` moves at least 10 bytes a patient, 140 MB a refresh. Counters kept by each reserve would add work to the hottest loop. A scan inside the shard takes 3.5 ms a million patients. | The scan, at most every 30 s and only while a page is open |
| The stage of a round | Ask every aggregator, or use the attempt's state in its decision group | The ledger's state: one call for all studies, though it cannot tell prepare from upload |
| Overhead over time | Aggregators' memory is lost at each takeover. Prometheus would be a dependency. | Seven integers in the release command, about 20 bytes a round, which stay in the audit log |
| A forecast | The drift of the histogram needs hours of samples: a 15-day allowance moves one bin in 3.6 h. Each study's latest cost and charged count give a rate at once. | The rates. The average hides the hot patients, so the rate of a patient in every study is beside it. |

Attempts are read only after one has ended, so 150 studies cost about 5 calls a second, not 75. With 150 studies and 14M
patients a refresh took 31 ms at the median. The slowest were 175 to 350 ms, of which the first reads the history and scans
the shards. Scanning a shard in pieces would shorten its pause, 12 ms at 3.5M patients, and was not needed.

## Metrics

Everything about a replica is read at the scrape. A call adds 186 ns, and only with `metrics_address` set.

The obvious alerts for a stuck reservation are both wrong. The oldest reservation's age is on the logical clock, which stops
exactly when the group is stuck, and an attempt may rightly stay open for an hour. Unsettled decisions are never zero under
load. The rule instead fires when the clock stops with reservations open, or when the head of one shard's queue has not moved.
Its first version took the minimum over replicas, so a partitioned replica with an empty queue silenced it. It now asks the leader.

An agent exports no CPU or memory figures: they would reveal the size of its secret sample.

## Trying the limits

The guess was that the 64 MiB limit on a message, and the node's account of message bytes, bounded its memory. They did not.
A `BatchTransactions` of 31 million empty calls is 60 MiB, and took the node to 2,723 MiB before the check for 256 calls
ran. Any hospital could send it, and any list of messages had the same flaw. A size limit for each method does not help
`CreateStudy`, which must admit 32 MiB of weights. So every server now counts a message's elements on the wire first, which
skips a `bytes` field in one step and does not run below 256 KiB. The trials then peak at 323 MiB, and pass under a hard
limit of 1 GiB (`prlimit --data`).

Every other trial was refused as intended, though an overlong audit line said only "token too long". Two are too slow to
keep as tests: 200 million lines took 26 s under a limit of 512 MiB, and a pipe of over 1 GiB took 5 s and 2,650 MiB.

In 5 s of fuzzing, four targets ran fewer than 10 inputs: the time went to minimizing new inputs, for which Go allows a
minute each. `make fuzz` bounds that to 100 runs.

## The dashboard's speed in the first release

With 150 studies, 14 million patients on 4 shards, and 5 rounds a second, on a 32-core AMD EPYC machine at load 46. The
cluster was `pomona-bench run` of `workloads/ceiling.json`, cut to 60 clients, 2,000 parameters and cohorts of 1M.
The figures leave out the cohort counts and the probe of aggregators and trustees, which takes up to 3 s while one is silent.

| | Measured |
| --- | --- |
| From opening the URL to the first drawing, in Chromium | 0.7 to 1.0 s for a new process |
| A refresh of 36 kB: median; slowest after the first | 31 ms; 206 ms |
| Redrawing 150 studies: median; slowest | 58 ms; 100 ms |
| The command's memory | 34 MiB |
| A shard's scan, during which it applies no command | 3.5 ms for each million patients |
