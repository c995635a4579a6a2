# The 4 MB values of a round

## Problem

A round of `consortium.json` sends 60 models and receives 61 vectors of 4 MB, and stores a sum and a model on five replicas.
The targets for the aggregators are 0.35 CPU s a round, 3 GiB for both, and a p99 overhead of 0.4 s.

## Method

`perf record` for 30 s of `consortium.json` cut to 15 studies, 90 s and 20 transactions a second, on the production topology.
The 32-core virtual machine had load averages of 45 to 220 from other work, so only CPU time and bytes mean anything, and equal
code varied by a third. Every run named here but the first exceeded its latency criteria or the generator's lag; none had a violation.

## The aggregator's limit

| ms a round | First run, before | Before | After |
| --- | --- | --- | --- |
| AES-GCM of `crypto/tls`, about 490 MB | 198 | 201 | 214 |
| Socket writes | 137 | 120 | 123 |
| Socket reads | 71 | 85 | 85 |
| The study's goroutine: assignment, ledger calls, optimizer | 65 | 80 | 52 |
| Page faults, part of other rows too | 86 | 62 | 45 |
| Collector | 12 | 19 | 26 |
| All | 913 | 929 | 970 |
| Peak memory of both, GiB | 2.2 | 2.4 | 1.6 |

The last two columns ran side by side. **The CPU time did not fall measurably.** Part of the fourth row's work only moved to other
goroutines. The cipher and the sockets alone take 0.41 s here, and the copies in and out of TLS records and the addition another 0.10 s.
The best profile, of 633 ms, had 0.27 s and 0.07 s. So 0.35 s is below this machine's limit under that load. Go's AES-GCM uses
128-bit instructions and ran at 2.3 to 3.3 GB/s. The kernel has no TLS offload, and clears each page of a socket buffer, which was 7% of a profile.

A record layer of our own on VAES might save most of the first row. We rejected it: it would replace the most reviewed code on the path.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Models are downloaded at their release | Moves the downloads, 0.25 CPU s and 240 MB, out of the join window. The fastest tenth of joins took 307 ms instead of 564 ms in the runs above. A run that stops before its studies end pays for one download too many: four for three rounds, 0.1 s a round. |
| A download's TLS records are coalesced | Socket writes: 146 to 123 ms, side by side. `BenchmarkServeModel`: 13.8–15.0 ms to 11.4–12.7 ms, and 9.3–10.6 to 8.7–9.2 ms of CPU for both ends. |
| Weights alias their file, a survivor's list is freed, and the collector's headroom follows the scanned bytes | 1.1 to 0.72 GiB for each aggregator, measured together. By size, the first two save 4 MB a study and up to 7 MB an attempt. |
| Free lists instead of `sync.Pool` | 1,716 to 1,117 MB allocated in 30 s, and 33 to 16 ms of collection a round. Peak memory was unchanged. |
| Patients are assigned on several cores | `BenchmarkAssignPatients`: 36–56 ms to 18–38 ms |
| Chunks share their command's log entry, and are not copied out of it | One commit instead of two for the sum and for the model, and 10 ms of ledger CPU. The gain in latency was below the noise. |
| A request's digest takes a CRC of the sum | 5.6 to 2.9 ms, although releases now have a digest too, from which a retry gets the same blob IDs |

With 45 studies, before the free lists, each aggregator peaked at 1.0 GiB. Extrapolated to 150 studies that is 3.6 GiB for both.

## Other options

- **A download that waits for its version** needs no `AwaitModel`, but holds an HTTP/1.1 connection for each hospital and study.
- **Announcing the release in `AwaitAttempt`** reaches only callers that wait there, and waiting there opens attempts.
- **Proposing chunks and command in one ordered batch** keeps entries at 1 MiB, but works only on the leader's own node.
- **A streaming route for the ledger's models** would need its own failover, retry budget and admission. Ranges of `GetModel` have them.
- **Less headroom alone** raised the collector to 63 ms a round with 45 studies, because each collection emptied the pools. That led to the free lists.

## Open

- Each replica computes a chunk's CRC twice, for its log entry and for its reference: 12 to 17 ms a round.
- A chunk that is not cached is still read from disk under the state machine's read lock, 1 MiB at a time.
- Decoding, checking and assigning 3.7M patients take about 60 ms, although 90% are the same as in the previous round.
