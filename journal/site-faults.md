# Site faults on the combined version 4

Gathered leaders, prompt followers, absent voters and speculative reservations were each tested alone. A model tester that wrote none of them ran them together.

The load was small: five replicas on three sites at 40 ms, 100,000 patients, 20 studies with a period of 10 s, and 100 transactions a second, on a shared machine.
A gap is the longest time without any release, or without any committed transaction, from the fault's onset until 5 s after its end. Each is from one run.
The studies' phases are random, so releases also have gaps of about 2 s where transactions have none.

| Fault | Releases | Transactions |
| --- | --- | --- |
| A site is killed, a second after another node has restarted | 2.7 s | 1.9 s |
| A site is down for a reboot, and after 40 s a third node reboots | 3.7 s | 2.7 s |
| A site returns with empty disks | 1.9 s | 1.6 s |
| A site returns with old disks | 1.7 s | 0.1 s |
| A site of one node is killed, and another node returns with an old disk | 2.6 s | 0.1 s |
| The link between two sites is cut | 1.8 s | 0.1 s |
| A link is cut one way | 2.0 s | 0.1 s |
| A site is cut off one way | 3.7 s | 1.5 s |
| A slow site | 2.7 s | 0.1 s |
| A flapping link | 4.0 s | 0.1 s |
| A flapping site | 2.0 s | 0.1 s |

A gap of 0.1 s suggests that the fault missed the leaders' site, so those rows say little about a slow or flapping leader. etcd was not run beside them.

Three workloads ran twice each. No run had a violation, and no reservation outlived its owner by more than 5.6 s. **All six failed the criteria of `three_sites.json`.**
Their transactions' p99 was 338 to 597 ms against 250. Few transactions were outside the fault windows, and the one run that was examined by second had its slow ones in the first second.
With the link cut, 91 and 96% of the rounds were on time, against 99%. The windows of the killed site and of the one-way partition had 98% in one run each.

## Beside etcd

`workloads/site_faults.json` aims each fault at the leaders' site, for 15 s. It has 40 small studies with a period of 10 s, and 100 transactions a second from site 0.
`experiments/etcdgaps` gives five members of etcd 3.4.16 the same sites, proxy, faults and rate, and moves its leader to site 0 before each fault. Its client tries
the next member after 750 ms, as ours does. A put is one commit, and a transaction three. etcd's slow site had no slow syncs.

| Fault | Releases | Transactions | etcd's puts, in two runs |
| --- | --- | --- | --- |
| No traffic between sites 0 and 1 | 1.0 s | 0.1 s | 0.1 and 0.1 s |
| Site 0 can receive, and not send | 3.3 s | 1.5 s | 1.4 and 1.3 s |
| Site 0 is slow | 4.1 s | 1.2 s | 0.8 and 0.8 s |
| The link between sites 0 and 1 flaps | 1.2 s | 0.1 s | 0.1 and 0.0 s |
| Site 0 flaps | 1.8 s | 1.5 s | 1.3 and 1.3 s |

Ours are from one run on a shared machine with 1% steal time. It had no violation, and no reservation outlived its owner by more than 7 s. A second run, at a load average of 200, did not finish in its 200 s.

The gaps in transactions are an election, as etcd's are, or at the slow site a handover. Releases wait longer because the site's aggregator is cut off or slow too, and keeps its lease for 5 s.
Those two faults each cost 2% of their window's rounds, whose period leaves no time for a retry.

etcd ignores `HTTP_PROXY` for loopback addresses, so a front before each member reads the sender from the `X-PeerURLs` header and dials the proxy for it.
