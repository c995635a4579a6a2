# Failover, and one measure of a leader

## A killed leader

With [gathered leaders](gathered-leaders.md), one crash stops every group, and version 3 waited 1 to 1.5 s for a silence that the kernel had already explained.
A peer now counts as stopped if it has no connection to this node and refuses a dial. Both are required: a reset alone is a flapping link, a refusal alone is a
firewall in one direction, and a timeout may be a starved host. The signal only ends a follower's own lease. A pre-vote still needs a majority that has seen the same, so a
wrong signal disturbs nobody. A process that restarts before the dial is noticed by its request to recover.

Random timeouts would scatter the groups over four nodes, which would gather again 3 s later. Voters therefore campaign in the order of the ranking, 150 ms apart.

In one run of five processes under a light load, all 21 groups had the next node as their leader 22 ms after the kill. The followers notice at a tick, so that can be 50 ms more.
A pause or a partition still takes 1.1 s.

## One measure

Version 3 had a threshold for each of three task queues, beside the probes of the disk and the network. Two kinds of slowness passed them all: a link with a low throughput
and short round trips, and a query that stalls while no command waits. Each replica now times what is pending at one instant (entries, queries, a backlog) until it is
finished, and then starts the next sample. Followers do the same, so a delay that all replicas share moves nothing.

- **The probes remain, as a lower bound.** Without them an idle group has no measure, and a candidate with a round trip of 400 ms would have to lead to be found out.
- **A sample counts from 2 s, not 200 ms.** A healthy large command takes about 200 ms, and a follower's part of it far less.
- **The measure alone was not enough.** Raft transfers leadership only once the successor has the whole log, which is what a slow link cannot deliver. After 500 ms the leader
  tells a successor that has every committed entry to campaign anyway. The uncommitted entries are then lost, and their callers retry.
- **Our first version repeated an [earlier mistake](bugs/slow-bulk-link-keeps-leader.md).** A leader cannot tell its own slow links from a slow network, so each successor would have abandoned the same
  command. The successor of a slow leader now never abandons one. On a slow network, a command of over 3 s is thus repeated once each time that the preferred node has returned.
  While one of three voters reports such a latency, the next leader hands over only if it is three times slower than that.
- **A follower cannot measure how it would send.** The preferred node would take its groups back after 3 s and stall them again. So it reports the latency at which it left
  for 10 s, doubling up to 320 s. A node whose link stays slow thus still delays a large command by about 3 s, once in each such period.

## Why holds cannot end in 60 s with any sync latency

A refund must survive a crash, or a later commit could charge an allowance that has been spent again. So it needs at least one sync after the lease has ended, and no design
holds the bound once a sync takes 55 s. Ours needs two in sequence, the expiry in the decision group and the settlement in the shard, and each can wait for a sync in
progress. That gives 5 s + 4 syncs, and the limit of about 13 s that the simulation finds.

Handing over does not help, because every disk is that slow. A shard that expired holds by its own clock would save two syncs, but could refund a round that the decision
group has committed. Concurrent syncs would save the waits only on a disk that serves them in parallel. Either doubles the limit at best, so the known issue stays.
