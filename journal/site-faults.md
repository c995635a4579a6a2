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
