# Noticing that an aggregator has exited

A killed aggregator's studies waited for its 5 s lease to expire, so a committed round could not be released by a successor within the 3 s that we require.

| Option | Why or why not |
| --- | --- |
| The ledger's leader watches each aggregator's connection | A site's leader and aggregators fail together, and a new leader has no connection that it could have seen close |
| Each aggregator watches up to four others, which the lease renewals name | Chosen. Four, because a site's aggregators stop together. |

Only the second was built. A peer counts as stopped if it once accepted a connection, and its address now refuses one. Silence proves nothing, so a paused or partitioned
aggregator still keeps its lease for 5 s. A wrong verdict costs the peer's undecided attempts and no promise, because the decision group orders it against every commit.

Behind a proxy, a closed port is the status 502 of `CONNECT`, and not `ECONNREFUSED`. So every prompt failure before the handshake counts, except a failed name lookup.

## An aggregator that no client can reach

It took a study about every 11 minutes, and stalled it for 70 s, because a timer was its only way back. It now needs evidence: a client's call. The other aggregators name it
in their announcements, and each hospital's agents call it once a minute. Until then it gets a study only if no other aggregator can.
