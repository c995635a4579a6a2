# Noticing that an aggregator has exited

A killed aggregator's studies waited for its 5 s lease to expire, so a committed round could not be released by a successor within the 3 s that we require.

| Option | Why or why not |
| --- | --- |
| The ledger's leader watches each aggregator's connection | A site's leader and aggregators fail together, and a new leader has no connection that it could have seen close |
| Each aggregator watches up to four others, which the lease renewals name | Chosen. Four, because a site's aggregators stop together. |

Only the second was built. A peer counts as stopped if it once accepted a connection, and its address now refuses one. Silence proves nothing, so a paused or partitioned
aggregator still keeps its lease for 5 s. A wrong verdict costs the peer's undecided attempts and no promise, because the decision group orders it against every commit.

Behind a proxy, a closed port is the status 502 of `CONNECT`, and not `ECONNREFUSED`. So every prompt failure before the handshake counts, except a failed name lookup.

A third option was a long poll from each aggregator to the ledger, whose end shortens the lease. A closed connection alone may be a middlebox's, and every node would need one.
A peer is reported only once for each connection, so a firewall that starts to reject cannot keep ending a live lease.

One run on a shared machine had the four faults of `consortium_failover.json`, 40 studies with 400 kB models, and a 20 s period. It passed, with a p99 overhead of 2.2 s in
fault windows. The killed aggregator's attempts ended within 0.5 s. One round was lost, because the kill came 11 s into its period. We did not run the earlier code on that load.

## An aggregator that no client can reach

It took a study about every 11 minutes, and stalled it for 70 s, because a timer was its only way back. It now needs evidence: a client's call. The other aggregators name it
in their announcements, and each hospital's agents call it once a minute. Until then it gets a study only if no other aggregator can.
Agents of version 3 make no such call, so with only those, an aggregator in that state and without studies stays idle until it is restarted or the others fail.
