# Cluster versions

## The problem

Log commands embedded public requests, and a replica ignored the fields that it did not know. A newer aggregator set
`accepts_unstarted_study`; newer replicas then moved a study, and older ones did not. With 5635c40 as the old release, upgrading the
aggregators first or rolling one node back lost 31 and 48 released models, left over 1,900 of 2,000 balances wrong and overspent a
patient, while `pomona status` said "ready".

## Decisions

**How a command gets its version.**

| Option | Result |
| --- | --- |
| A check beside each new field | Rejected: one forgotten check is the fault above |
| The proposer writes its binary's version into each command | Rejected: during a rolling upgrade, upgraded nodes could propose nothing |
| The highest version among the fields present, where a field in no released list is new | Chosen: a forgotten check refuses a call, and corrupts nothing |

One scan of tags and lengths finds both the version and any unknown field. For a small `Admit` it took 147, 235 and 254 ns on a
busy machine, with no allocation. Large values are skipped. The proposer scans too: a replica stops at an unknown field, so one that
a caller nests in a certificate would otherwise stop every replica, and again at each restart.

**Entries of version 1 may have unknown fields.** 47448c2 logged whatever a caller sent, so stopping there would make a valid
directory unreadable, and a field that has since gained a meaning would change the replay. At version 1 such fields are removed from
the former requests, and kept in the values that 47448c2 stored whole. The test data has a directory that 47448c2 left at a SIGKILL
under load; its replay stores the same bytes under every key.

**Fencing 47448c2,** which checks no version of a caller. Its owner record and `pomona-raft/1` are exact matches, so raising both
fences the disk and Raft. A header would not keep it from executing a new node's forwarded commands, so the peer service moved to a
path that it denies. That denial also tells a running old node from a lost one, which matters: an operator who upgrades one node sees
it await its peers, and excusing them would split the group. The version travels as an ALPN name, once for each connection.

An old aggregator's refusal is retryable, so that it moves on to an old node while those are still a majority. A new aggregator
takes no lease until the cluster version has reached its own.

**The version rises by itself,** after one survey in which every node answers. Recording each node's support in the catalog would let it
rise while a node is down, but that node may have been rolled back since.

## Measurements

`make upgrade-test REPLICAS=5` from 47448c2: 4 studies with a round every 5 s, 50 transactions and 500 reads a second, 90 s. One run
each, five at a time, on 32 cores that other work kept at a load average of about 130. The checker found no violation in any.

| Steps | Rounds released of 72 | Longest time without a release |
| --- | --- | --- |
| Ledger and aggregators together, hospitals | 67 | 9.4 s |
| Ledger and aggregators after SIGKILL | 65 | 12.5 s |
| Ledger one node at a time, aggregators and hospitals, in all six orders | 60 to 64 | 10.9 to 18.0 s |
| One node upgraded and rolled back, then the upgrade | 68 | 9.0 s |
| The upgrade, then the old binary on a current, an empty and an old disk, and as an aggregator | 66 | 10.8 s |

The agents, relays, trustees and library of 47448c2 released 16 of 16 rounds with the new ledger and aggregators.

On the production topology, with the same load and a load average of 93 to 122, the documented procedure took 7.4, 7.6 and 6.9 s from
the first SIGTERM until the cluster was ready. In the last run the old processes took 5.3 s to stop, and the version rose 0.6 s after
the last node listened. The data directories were small, so these times include almost no replay.

For a rolling upgrade, this release was built again as version 3, with no other change. In one run with three replicas, a node was
upgraded and rolled back, all nodes and aggregators were upgraded in turn, and version 2 was then refused by its disk and, with an
empty one, by its peers. All 72 rounds were on time, and no request failed.

## A wrong guess

The first scenarios looked for each refusal in the old process's log, and failed. 47448c2 logs only the first failure of a series, which
is the refused connection during the restart. So the refusing node logs it too, and `pomona status` names each refused server.
