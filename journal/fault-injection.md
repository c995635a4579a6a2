# Injecting faults from outside

## Problem

Partitions, slow nodes and old disks must hit the real binary, without root and without a hook in the service. Four triggers must
land between two steps of a round that are milliseconds apart.

## Options

| Need | Considered, not built | Chosen |
| --- | --- | --- |
| Partition, latency | Packet filters and network namespaces need privileges. A proxy for each pair of processes needs each process to have its own address book, and leader hints would go around it. | The `proxy` setting that hospitals need anyway, with a listener for each source |
| Slow fsync | FUSE needs a mount. `ptrace` stops every system call. `LD_PRELOAD` does not see Go's. | A seccomp filter that reports only `fsync` and `fdatasync`. Its test measures a real Pebble write, and passes as user `nobody`. |
| After the unmask | A delay after the last share is a race. A second TLS tap, in front of the ledger, would answer pings in its place. | Hold the aggregator's bytes to the ledger from the first share, and fire when its log says that it has unmasked. The test checks that the round is then unmasked exactly twice. |

## What the fault runs found

No run has shown a broken promise. Timed runs used 8-core virtual machines, whose speed differs between machines and minutes.

| Finding | Cause | Fix |
| --- | --- | --- |
| With a decision group cut off, the other group's transactions took 10 s too, and still did 20 s after the recovery | A retry storm | [retry-throttle.md](retry-throttle.md) |
| In a small run, rounds of the healthy decision group were released 2.3 s after their commit | By the timing, a trustee's idle client dialed a cut-off node and waited for the 2.25 s failure timeout. `GetCommittedRound` was hedged only after 3 s. | It is hedged after 0.75 s. |
| 184 violations: a replay returned "reserved" for a committed transaction | The harness. The commit had timed out, the replayed reservation was answered, and then the replayed commit landed without its reply. All 184 were decided after the replay. | A replay is compared only with a decision that was known by then. |
| An outage of 70 s left about 35,000 transactions whose outcome the generator polled at once | The harness, with load that no workload asks for | 32 polls at a time for each decision group |
| Copying an old disk stopped each replica for 570 to 615 ms | The harness copied every write-ahead log under SIGSTOP | Closed logs are copied beforehand: 7 to 36 ms. |

## The transactions' p99 outside fault windows

This criterion, 250 ms, is the only one that a run on its own cores has missed. It is hard because of the harness's layout more than the
faults: in `faults_groups.json` 7 ledger nodes, the generator and the proxy keep 8 cores about 85% busy, with 50,000 TCP segments a
second. The same load without the proxy, on 3 nodes, has a p99 of 80 to 140 ms.

| Step, each on top of the last | `faults_replicas.json`, ms | `faults_groups.json`, ms |
| --- | --- | --- |
| With the retry throttle | 468 | 508 |
| Batches every 5 ms ([ledger-speed.md](ledger-speed.md)), and the shorter pause for a copy | 230 | 645 |
| Settlements every 50 ms instead of 10, non-urgent frames after 15 ms instead of 5, one read round at a time | 416, 208, 169 | Not run |
| Batches every 10 ms, and a leader's reads every 20 ms | Not run | 412, 263, 186 |
| A ballast in the generator | 159, 225, 107 | 557, 260, 201 |

Three figures are three seeds on three machines, always in the same order. So the machine may matter as much as the seed. Repeats of
one 20 s run on one machine differed several times over, and the gain of each step alone is not established. The service's CPU time
fell from 1.81 s a round to about 1.45 s in `faults_groups.json`.

- **Before batching, no Raft setting helped.** A pipeline of 1 entry, a minimum interval between syncs and paced senders all left the
  CPU time at 2.3 to 2.7 s a round in short runs. The clients' and the routers' HTTP/2 calls were the larger cost.
- **The batch interval trades the median for the tail.** In 20 s runs on three machines, 5 ms gave medians of 41 to 226 ms and a p99 of 153 to
  1,039 ms; 15 ms gave 96 to 139 ms and 146 to 261 ms. 10 ms is the compromise. The hot-key job runs in the 2 ms tier, and three
  alternating runs showed no difference beyond their noise.
- **A wrong guess: stretch the interval when timers fire late.** With over 30 runnable threads on 8 cores, timers were still only about 0.5 to 1.2 ms
  late, so the signal is useless.
- **The generator's garbage collector stalls the cluster,** because the proxy is in its process. Marking took 0.2 to 0.7 s every 5 s, and all 7
  latency spikes of three short runs began during it. The ballast makes it rare, for up to 4 GiB of memory. The spikes that remain
  mostly fit its new cadence. One slow period of 10 s, in the 557 ms run, has no known cause.

Two more changes followed, and were measured only together. The proxy moved into a process of its own. A node also caches the
tokens that remote shards resolve: with 7 nodes it lacks most shards, so most transactions had paid for a linearizable read.
`faults_groups.json` then gave 177, 262 and 474 ms on three such machines. With seed 19 on 8 cores of a faster machine it gave
261 ms while the load average was 55 to 116, and 107 ms while other work was kept off those cores. The criterion still depends on the machine.

Not tried: moving the fsync supervisor into a process of its own, and keeping the hospitals' uploads out of the proxy when only
the ledger has faults. The proxy and the supervisor cost the generator about one core.

Batching caused one regression, which is fixed ([small-calls.md](small-calls.md)). A client's batch of reservations waited for its slowest
shard, so while one shard was slow the median transaction took 4.5 s, against 0.2 to 2 s before batching. With `allow_unfinished`, the
transactions that do not touch the slow shard have a median of 152 ms, and the others 2.6 s.

## The two misses of commit 6355b39

The 30-minute random run's p99 fell from 478 to 97 ms, with the same fault seed. `faults_groups.json` gave 303, 300 and 180 ms.
Neither miss was run again. Their histories were compared with the nodes' logs and with `vmstat`, second by second.

| Outside fault windows | Seed 19 | Seed 119 | The random run |
| --- | --- | --- | --- |
| Transactions | 93,284 | 92,342 | 681,264 |
| Above 250 ms | 1,181 | 2,234 | 241 |
| Median and p90, ms | 50, 125 | 83, 176 | 35, 55 |
| Steal time of the whole run | 1% | 12% | 1% |

- **Seed 19** has 1,070 of its slow transactions in seconds 320 to 322. The last fault window closed at 319.7 s. No reservation that
  arrived from 320.5 s on was answered before about 321.1 s. No leader changed then (the last handover was at 316.1 s), steal was at
  most 1% and I/O wait 2%. A shard's checkpoint would fit ([small-calls.md](small-calls.md#what-remains)), and so would a garbage
  collection in the generator. Neither is logged, so neither is confirmed.
- **Seed 119** has three stalls of 0.5 to 0.95 s, at 7, 112 and 115 s, each in a second with high disk writes. About 1,220 more slow
  transactions came after 316 s, with 10 to 19% steal.
- In the last 4 s, about 20 s after the 70 s partition, the medians were still 96 and 179 ms. The generator's polls for the outcomes of the
  failed transactions may be that extra load. It was not profiled.

[tail-latency.md](tail-latency.md) has the causes that we found later.

## Every workload at commit 012515b

Commit 012515b ran each row once, alone on an 8-core AMD EPYC virtual machine on a shared host. No run had a violation.
**One failed its limit of 250 ms for `direct_p99_ms`.** Steal is the share of the run's CPU time that the host withheld.

| Workload | Seed | Passed | `direct_p99_ms` | Lowest `fault_on_time_fractions` | `fault_p99_overhead_s` | `max_orphan_reservation_s` | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `faults_random.json`, 41 faults in 30 minutes | 22, fault seed 2994493486 | Yes | 140 | 0.57 | 5.3 | 35.6 | 1.1% |
| `faults_replicas.json` | 18 | Yes | 66 | 1.00 | 1.7 | 31.8 | 2.8% |
| | 118 | Yes | 66 | 1.00 | 1.8 | 32.0 | 1.3% |
| | 218 | Yes | 66 | 1.00 | 1.9 | 32.0 | 0.2% |
| `faults_groups.json` | 19 | Yes | 102 | 0.57 | 6.4 | 35.6 | 0.4% |
| | 119 | **No** | **273** | 0.55 | 2.7 | 35.6 | 5.0% |
| | 219 | Yes | 130 | 0.57 | 6.4 | 35.4 | 2.9% |
| `faults_aggregators.json` | 20 | Yes | 47 | 1.00 | 6.4 | 30.5 | 0.3% |
| | 120 | Yes | 60 | 1.00 | 6.3 | 30.5 | 6.9% |
| | 220 | Yes | 47 | 1.00 | 7.0 | 30.5 | 1.3% |
| `faults_relays.json --relays` | 27 | Yes | 57 | 1.00 | 7.8 | 30.5 | 3.2% |
| `soak.json --soak`, 3,000 rounds | 21 | **No** | 58 | | | 30.5 | 2.5% |
| `smoke.json` | 11 | Yes | 58 | | | 0.1 | 1.5% |
| `smoke.json --relays` | 11 | Yes | 114 | | | 0.1 | 1.3% |

`faults_groups.json` puts 7 ledger nodes, the generator and the proxy on the 8 cores. Only 95 s of it lie outside fault windows,
so one slow second sets its p99. The failed run had 9 to 13% steal in the first 20 of those seconds, which is the likely cause.

In all runs, every required round outside the fault windows was on time.

- With a shard cut off for 75 s, every round that started meanwhile was on time.
- With one of two decision groups cut off for 70 s, 55 to 57% were.
- A killed aggregator's attempts expired after about 5 s. A round that it had committed was released by the other aggregator.
- In the soak run the thirds used 2,554, 3,064 and 3,250 MiB of memory, and 573, 775 and 861 MiB of disk. Its memory
  grew by 6% in the last third, so it fails the soak criterion.

## The miss of commit 012515b

On the same kind of machine, seeds 19, 119 and 219 of `faults_groups.json` gave 102, 273 and 130 ms, with 0.4, 5.0 and 2.9% steal. The miss was not run again.
Its node had 9 to 13% steal before the first fault, and its rounds' p99 overhead was 1.03 s. Its two handovers by a slow leader were inside a fault window.
No history was saved, so the slow transactions cannot be located in time, and steal is only a correlation: `faults_aggregators.json` gave 60 ms with 6.9%.
Commit 8cdedd0 gave 123, 101 and 84 ms on 8 cores of the 32-core machine.
