# Absent voters, and what no rule can recover

## Problem

Version 3 [recovers at every start](replica-recovery.md), from all other voters or from a leader that has a quorum without the replica. With one of three
sites down, any further crash stopped the ledger until an operator excused the missing nodes, and holds lasted 138 s. Four histories of five replicas
stalled, where etcd resumes in 2 to 9 s, but loses a write to an old disk:

1. Two are down, and a third crashes.
2. One is down, and two crash.
3. One is down, and the others stop cleanly and restart.
4. All crash, and one never returns.

The constraint: no default may lose an acknowledged command in a history that version 3 survives with a minority of old or empty disks. Histories with
a majority of them are outside that promise. Version 3 survives some by luck, and stall 3 after a reboot cannot be told from one.

## Options

| Option | Verdict |
| --- | --- |
| Await all voters but one | Unsafe with two old disks. Spin: `DEFECT_ONE_REPLY_FEWER`. |
| A joint configuration of all voters and the live ones | Unsafe. With A, B and C live, A, B and a returned D are a majority of both halves. Two old disks at A and B then hide the commit from C. |
| Remove the silent voters from the configuration | Unsafe. A commit would be on two disks. |
| **Keep the quorum's size, and bar the silent voters from it** | **The default.** |
| Commit on four of five while all are up, as situation-aware protocols do | It would let any four recover, but the step down to three is itself a commit on three. See proof 1. Every command would also wait for a fourth disk. |
| The archive's head as a lower bound | Not built. It can show that a disk is old, which makes a recovery wait, and the default already waits. Writing each step down to the archive first would evade proof 1, but a failover would then need the archive, which the lost site may hold. |
| A boot record in memory | **A switch.** See below. |

## Absent voters

The membership lists voters whose votes and acknowledgements nobody counts. A quorum is still three of five, so it lies among the present voters, and two old
disks cannot hide it from a recovery that hears all of them. The readmission is such a commit too, so a recovery that believes an outdated absence always
finds the entry that ended it. etcd's Raft is unchanged: the replica drops the absent voters' positive responses, and does not campaign while it is absent.

A command costs no further message or sync. The leader looks at the nodes' round trips five times a second, and sends a probe only while a voter is lost or absent.

**When to record.** An absence costs availability (proof 2), so the delay depends on what is known:

- A process that has ended is recorded after about a second (0.6 s for a killed follower of an idle cluster). Its successor needs a quorum of the others to recover, and that quorum can readmit it, so nothing is lost against version 3.
- A silent node may only be cut off, and would be useful at once if the partition moved. It is recorded after 30 s. So is one that left a stop notice, or any node if the leader keeps boot records.
- Every other present voter must fail to reach it too. The first design let the leader decide alone. With the link between two sites cut, it would have barred the far site, which
  the third still reaches, and the loss of the leader's site would then have stopped a group that version 3 keeps running.

**An absent voter that answers is still awaited,** for 0.6 s after its last reply. That is not needed with a minority of old disks. It keeps version 3's luck with a majority of them when all nodes run.

**An excuse suspends the absences.** Otherwise the loss of C, while D and E are absent, would be final. The first rule suspended them only when the other present voters were no majority. The simulation
found groups stuck under it, at seeds 1,798 and 2,158 among 6,000: the uncommitted removal of the excused voter made the rest a majority, so the absence applied again, while Raft still used the larger configuration.
Now any excused voter that is not itself absent suspends them, until the leader records that one too.

## Boot records, and whether peers can vouch for them

A node maps a file on tmpfs, and stores its synced term and log position there before it acknowledges: three stores and a counter, and no system call. After a crash, a disk that covers the record is not old. That fails
if the node ran elsewhere in between, or if its memory was reverted with its disk.

I looked for a way in which peers exclude both, to make it the default.

- **Running elsewhere can be excluded,** and so can a snapshot of a machine whose process had ended. Let every recovery register its incarnation durably, either with three of the four
  other voters, or with two running ones that the record names in advance. Any two of those sets share a voter that is not reverted, so a second successor of the same record is refused.
- **A snapshot of a running process cannot.** The reverted record belongs to the right incarnation, which has merely gone on. Only its later quorums know that, and they may be down (proof 1). Version 3 survives
  this history if the process is restarted after the revert, which is also what happens when Raft finds its log too short and panics.
- **Clocks do not close the gap.** A reverted machine has lost time against its peers, but a hypervisor may advance the guest's clock at a restore. That would be a guess, and the ledger trusts no clock.

So the registration would only have shortened the switch's conditions from two to one, for a durable write at every peer and a second witness protocol. It was not built. The peers do the cheap part:
the record is the last resort, used only after every peer that answers has replied, with a majority, and the replica still copies the best log. A false declaration then loses a command only if all of the up-to-date voters are unreachable too.

The simulation found one bug in it, at seed 2,224. A recovering replica trims its log, and that write saved the old disk's position as the new record, which the disk then covered. Spin could not see it, since its recovery is one step.

## What no safe rule can do

Call a node's *state* everything that a restore can replace: its disk, and its machine's memory.

**Proof 1: a failure that the log could not record.** Any rule must let three nodes commit when two have just failed. Compare two histories, which are the same until time t.

- H1: all five crash at t. A, B, C and D restart, and E never does. This is stall 4.
- H2: A and B crash at t, and the states of C and D are copied. C, D and E commit x. Then they crash, C and D get their copies back, and A, B, C and D restart.

The four running nodes have the same states and exchange the same messages in both, and no clock is trusted. A rule that resumes in H1 loses x in H2, which version 3 survives by waiting for E. So stall 4 must wait, unless memory is
declared not to be reverted, and after a reboot it must wait in any case. Stalls 1 to 3 have the same pair of histories while the absence is not yet committed: A and B are cut off instead of crashed, and
one or two of the restarted nodes have old states. No rule can shorten that time below the detection of the failure plus one commit. Spin finds H2 with `DEFECT_ONE_REPLY_FEWER`, and for boot records with `DEFECT_BOOT_RECORD_IS_REVERTED`.

**Proof 2: the price of ending stall 1.** Let D and E have been unreachable for long, so that C's crash must not stop A, B and C. Suppose that C, D and E could also commit x when the partition moves and cuts off A and B.
Then let C restart from a copy that predates x, and the partition move back. A, B and C see exactly stall 1, resume, and lose x. So a rule that ends stall 1 must make D and E wait for a readmission that A or B knows.
With two old disks allowed in stalls 2 and 3, it must be known to three. Version 3 made the other choice. A restart during an outage is routine, whereas a partition that lasts 30 s and then moves with no second of overlap is not.

**Proof 3: four running nodes of five.** Proof 2 does not cover the case in which only A fails just before D and E return, so that four run. Let D and E have been unreachable for long, and compare:

- H1: B and C restart together, as when a second site reboots. They have their disks, and D and E stay unreachable.
- H2: A is cut off, and the states of B and C are copied. D and E return, and the four commit x. Then D and E are cut off again, A returns, and B and C restart from their copies.

A, B and C have the same states and exchange the same messages in both. So a rule that lets the four commit in H2 must wait in H1, or else it loses x with two old disks, which version 3 survives.
Spin finds H2 with `DEFECT_FOUR_OF_FIVE_COMMIT`, and no violation of that rule with one lost disk. Every safe rule therefore waits in one of two histories:

| While two nodes are unreachable | Version 3 | Three present voters commit (chosen) | Any four commit too |
| --- | --- | --- | --- |
| A third restarts (stall 1) | Waits | Resumes | Resumes |
| Two or three others restart together | Waits | Resumes | Waits, until both missing nodes are excused |
| A third fails for good, and the two return without a restart | Resumes | Waits, until the failed node is excused | Resumes |
| The same, but the two have restarted | Waits | The same | Needs a further rule for their recovery |

The second row is not one of the four stalls, so the last column does not contradict them. It was not built, for three reasons. A site of two nodes restarts as one, so on three sites the second row needs two
events, of which one is routine, whereas the third needs a partition and a permanent failure. The chosen rule's wait ends with the excuse of a node that must be replaced anyway, and the other's would
fence a whole site that may return. And the commit by four would be a second kind of quorum beside Raft's, in elections, reads and recoveries.

Recording at most one absent voter is the last column by other means: D stays present, so a recovery of B and C must hear it, and stall 1 then needs a new recovery rule too.
`TestTwoAbsentNodesAllowRestartsAndReplaceALostNodeAfterItsExcuse` runs the second and the last row on real processes.

`TestFourOfFiveNodesResumeAfterTwoWereAbsent` is the commit of H2, and the silent stall with two nodes down and three restarted in
`TestReplicationEndsStallsAndLosesNothing` is H1, so no safe rule passes both. That includes a *substitute*: a second lost voter that counts in quorums, never leads, and may be omitted by a recovery that hears two running voters.
It gives the last column. The same holds when a proxy refuses the connections of two running nodes for a second: the others cannot tell that from the loss of their site.

In every wait, `status`, the alert and the log name `pomona node excuse`.

## Evidence

**Spin** (`spec/recovery.pml`) finds no violation with three voters, three entries after the first, two terms and two lost disks, or with five voters, two entries, two terms and two lost disks, in
each scenario. The largest search has 3.0 million states. Each of its 12 defects fails. With five voters only the last two can be absent: the first model let any be, and did not finish.

**The simulation** passed seeds 1 to 100,000 of both random outages and the stalls, at 0ac51ec9. They missed [one stall](bugs/absence-voids-a-stop-notice.md), for which no workload required a resumption. After its fix, these two and the two workloads of clean stops passed seeds 100,001 to 125,000. The stalls check that a group commits within 10 s, also with lost disks.
Of 18 seeded defects, 13 fail in it, by seed 563 at the latest. The other five fail only a scripted test, so they rest on that and on the argument: an absent voter that confirms a read, accepts a
handover or is a witness, one that is omitted despite an excuse, and a stop notice beside a boot record. An absent voter's vote was found only after the simulation began to check each election.

**Real processes,** five nodes under a load of transactions, on a machine that other jobs kept busy. The time runs from the start of the restarted processes until both workers have committed three times, in one run each.

| Restarted nodes | Default, 5 s after the others' SIGKILL | The same, with old disks | The same, with empty disks | Reboot, after 60 s of silence | Boot records, at once |
| --- | --- | --- | --- | --- | --- |
| One crashes, with two down | 2.4 s | 1.9 s | 2.0 s | 1.3 s | 2.2 s |
| Two crash, with one down | 1.7 s | 3.3 s | 1.9 s | 1.4 s | 2.4 s |
| Four stop cleanly, with one down | 3.2 s | 2.5 s | 2.6 s | 2.3 s | 2.6 s |
| Four crash, with one down | 1.8 s | 2.2 s | 2.1 s | 2.5 s | 2.5 s |

The last cell is stall 4, which waits without boot records. An earlier run, with eight clusters at once and a load average near 200, took 6.2 to 6.6 s with boot records and 3.4 to 4.6 s after reboots.

In 16 more histories one or two disks were lost at once, after two other nodes had been made to miss the last commits. Once the missing nodes had returned, every balance equaled the acknowledged
charges. With a recovery that awaits one reply fewer, that test found 221 of 474 charges.
