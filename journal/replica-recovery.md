# Recovery on every start

## Problem

Raft trusts its disk. With an empty or restored one, etcd raft panics (`tocommit out of range`) if the leader is up, because the
leader's record of what the follower holds cannot be lowered. If the leader is down, the follower helps to elect one that
overwrites committed entries. A replica cannot see that its own disk is old, so it has to recover at every start.

An earlier simulation of the library alone, over 2,000 seeds, compared three options:

| Option | Seeds that failed |
| --- | --- |
| No recovery | 1,961 |
| Ask the other voters, and wait for all but one | 261 |
| Wait for all, copy the best log, adopt the highest term and give up the vote | 0 |

It left out snapshots, membership changes, and the two paths that keep a dead peer from blocking recovery: the barrier and the
excuse. The last option is the base of the design. Extending it took five additions, each found by reasoning about an interleaving.

## Additions

**Two rounds, with the same incarnations.** Five voters: A has acknowledged entry e and loses its disk. B replies to A without e,
and then receives it. The leader commits e with itself, B and A's old acknowledgement, loses its disk too, and replies to A from an
empty one. A finishes without e, though only two disks were lost. If two consecutive rounds see the same incarnations, every reply
of the second comes after the death of any incarnation that could count A's. It costs one round trip.

**Tokens in place of closing connections.** A peer must ignore what a replica's earlier incarnation sent. Closing its connections
would put the rule in the transport, out of the simulation's reach, and would disturb all groups. Instead each replica issues a
random token per peer, replaces it when that peer starts to recover, and accepts only Raft messages that echo it. That also drops
messages addressed to an earlier incarnation, such as a heartbeat with a commit index that the new log lacks.

**A removed voter is awaited until a second entry commits.** etcd raft changes its configuration when the entry is applied, so a
removed node can still lead, and count old acknowledgements, after the others have dropped it. Always waiting for the previous
voters would let a replaced dead node block every full restart. So a removal is followed by a second entry. Once the remaining
voters have committed it, the removed node cannot win without it, and cannot receive it without learning of its removal. Voters of
an uncommitted membership in the most up-to-date log are awaited too.

**A membership change is reported one entry late.** The commit index is saved lazily. If the operator deleted the removed replica
at once and the power then failed, no disk would show the removal as committed, and recovery would wait for a replica that is gone.

**The assumption covers past memberships.** A replica that was cut off during a replacement knows only the old voters. If a majority
of *those* are excused or have lost their disks, it and a recovering replica can agree on a stale group. Requiring a reply from
every seed peer would close this, but then one dead node in a configuration file blocks all restarts. It is a documented limit.

## The barrier and the excuse

A barrier is any entry that the leader proposes after it receives the replica's nonce. The replica acknowledges nothing while it
recovers, so the commit is without it. A candidate that holds one of its old votes lacks the barrier, and needs a voter that has
it, so it cannot win. The replica copies the leader's log and needs no other reply.

An excused peer counts as a lost disk. All of its messages are ignored from then on.

## Evidence

`internal/verify/simulation` passed seeds 1 to 100,000 with a key-value state machine, at 60 ms of CPU each: two groups of three or five
voters, 20 s of faults, and then a check of progress.

| Path | Times taken |
| --- | --- |
| Recovery from all voters; by barrier; with an excused peer | 1,337,609; 275,722; 180,569 |
| Empty disks; old disks; destroyed nodes | 159,526; 110,534; 45,143 |
| Snapshots installed; faults aimed at one in progress | 551,560; 15,534 |
| Members removed; faults aimed at a membership change | 256,961; 65,345 |

The simulation found one bug, at seed 1,305. A copy of a log starts at the last position that both sides share, and the receiver
took that position as committed, which is true only of a snapshot. It applied an entry early, and a read on the leader then looked
stale. No test on real sockets had noticed.

To see whether the checks can fail, twelve defects were seeded one at a time, with 1,000 seeds each:

| Defect | First failing seed | Scripted test in `replica` |
| --- | --- | --- |
| Log writes are not synced | 4 | |
| No recovery | 5 | fails |
| Reads skip ReadIndex | 6 | |
| One reply fewer | 8 | fails |
| The highest term is not adopted | 54 | fails |
| The barrier is reported before it commits | 304 | fails |
| One round; no tokens; the vote is not given up | none | fails for each |
| Removed voter not awaited; uncommitted voters not awaited; change reported early | none | fails for each |

At first the simulation checked only outcomes. The missing term then took 2,736 seeds, and the early barrier survived 5,000, since
an incomplete recovery needs further faults to lose data. It now also checks each recovery as it finishes. The last six defects need
two or three faults within milliseconds of each other, which random schedules did not produce, so the simulation is no evidence for
those rules: they rest on the arguments above, and scripted tests keep them in place.

## Two faults that later seeds found

Changes to batching and snapshots gave every seed a new schedule, so 100,000 seeds of each workload were run again. Three failed.

**An empty replica trusted the first membership that it heard** (replication seed 18,226, ledger seed 19,157). Node 1 had left a
group and was added back to replace a destroyed node. The first reply came from a follower that lagged by two membership changes,
and still had node 1 and the excused node as its fellow voters. So node 1 awaited nobody else, and recovered to that follower's old
log while a leader was 91 entries ahead. The two were a majority of the old membership, and could have elected each other. The
documented limit on impaired voters excluded this, but an operator who runs `pomona node replace` cannot see a follower's old
membership, so it was a fault. An empty replica now also awaits its seeds, which are the current placement. Both seeds pass, and
`TestEmptyReplicaAwaitsTheCurrentMembers` fails without the change.

That change also took the unused spare node out of the seeds of every `Host` test, and gave the first nodes to start only
part of the placement. No assertion changed, but fewer tests showed that a stored replica does *not* await a dead seed. The
fixture now leaves the spare out only for an empty replica.

**An overwritten membership was awaited for ever** (replication seed 11,922). All three voters were recovering and awaited node 5,
which had left the group and deleted its replica. The first guess was that one of them still had the membership from before the
move. That was wrong: a newer committed membership replaces an older one, and all three had learned it.

Node 1 had proposed a promotion in term 3 while it was cut off. Its successors repeated the promotion and removed node 5 in fewer
entries, ending at index 55 of term 5. Recovery kept every uncommitted membership whose *index* exceeded the committed one's, so
node 1's entry at index 56, which could never commit, looked like the next change. It still listed node 5.

| Option | Verdict |
| --- | --- |
| A node answers for a group that it does not store, as an empty replica would | Not built: unsafe, as shown below. It would also not help once the removed node is shut down. |
| Send each membership's term, and drop those below the committed one's | Not built. It is safe, but changes the wire format for what the log's last position already implies. |
| Take the uncommitted membership only from the most up-to-date log | Chosen. It needs no new message, and replaces a list with one value. |

*Why an empty answer is unsafe.* No committed entry is lost with a deleted replica, since a majority of the remaining voters
committed two entries after its removal. But it knew that the membership had changed, and its silence is what keeps a replica from
finishing in the old one. Let a group move from {A, B, C} to {A, D, E}, and let D commit entry e with A alone. A restarts from a
disk that predates both moves, and awaits B and C. If both answer as empty before D or E replies, A finishes without e and without
its later votes. A and E then elect E, which overwrites e. One old disk has lost an acknowledged entry, because each deleted replica
acted as one more lost disk of the old membership. Without those answers, A waits until a seed tells it the current membership.

*Why the most up-to-date log suffices.* An uncommitted membership matters only for the node that it promotes, since the other
voters are in the committed one. That node can hold an old vote or acknowledgement only if it campaigned before this incarnation
started. It campaigns only after it has applied its promotion, so the promotion was committed by then, even if no surviving commit
index shows it. Two stable rounds with the voters that committed it include a log that holds it, and by Raft's leader completeness
so does the most up-to-date log: the copy of the log rests on the same fact. There the promotion is either the last membership,
and its node is awaited, or it precedes another. A change is proposed only after the previous one is applied, so in that case the
log reports a newer committed membership, and the argument repeats from that one. A promotion that is only in some other log had
not committed, and its node had never campaigned.

*Why it ends the wait.* A replica is deleted only after a quorum has saved the commit of its removal. The most up-to-date log
contains that removal, so neither the newest committed membership nor that log's last one lists the node.

`TestRecoveryAwaitsOnlyTheMostUpToDateLogsUncommittedVoters` fails without the change, in either order of the replies.
