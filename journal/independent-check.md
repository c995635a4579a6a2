# An independent check of the promises

The other tests were written with the code, so they can share its wrong assumptions. `acceptance/` and this entry were
written by several models in turn, which had not read the implementation. They had the consortium's request, the README, `docs/`, the `.proto`
files, `go doc` of `client`, the Python docstrings and the commands' help.
The check imports no internal package and does not use `pomona-bench`.

## The promises

| Promise | From | Check |
| --- | --- | --- |
| No committed spend exceeds the allowance. The capacity follows from epsilon and delta, and equals committed + reserved + remaining. | Request, privacy | `allowance` |
| A retry charges at most once; no round is half charged; dropouts are not charged; acknowledged charges survive the loss of every process. | Request, guarantees | `exactly-once` |
| A read never shows more than the true remainder at some instant of it, counting holds that were refunded later. | Request | `remaining`, `read-instants` |
| A model is visible only after its charge. A read shows every earlier commit, as reserved only if it is provisional. | Request, ledger | `committed`, `gate` |
| A read has the commits of every earlier read. Unless it is provisional, it counts as reserved only what may have been undecided during it. A model that had read the implementation added these two. | API | `read-order`, `reserved` |
| A version never changes or disappears, and no node serves an older latest version. | Guarantees, replication | `gate` |
| Each call of a `BatchReads` is linearizable, and gets its own result. | Ledger, API | `remaining`, `committed`, `withdrawal`, `gate`, `progress` |
| A crashed aggregator's reservation ends within 60 s. | Request | `expiry` |
| The aggregator receives no unmasked update, and a mask is used once. | Request, secure aggregation | `masking` |
| A sum has each survivor once, also through a failing relay. An accepted upload is in it. The model moves by the clipped gradients. | Rounds, relays | `sums` |
| A sum has at least the study's noise. | Privacy | `noise` |
| A charge is the documented cost, rounded up. | Privacy | `costs` |
| One attempt of a round commits, and one round in a slot. A patient is at one client. A charged round is released. | Rounds | `rounds` |
| A key has one admitted set and one outcome. A repeated call succeeds, and another request is a conflict. A patient with room is admitted. | Ledger | `transactions` |
| A reservation admits exactly the patients who have consent and enough allowance. Hospitals' equal prior spends add up, and a repeat does not. | Privacy, token files | `sequences` |
| A key with a token is refused, as is a sampled study's trainer without a rehearsal or a declared time. Nobody is charged. | Changelog, Go library, Python | `refusals`, `exactly-once` |
| Withdrawal denies every later reservation, at every hospital, for good. | Ledger | `withdrawal` |
| A study spends at most `max_allowance_share`. | Ledger | `study-cap` |
| No study or transaction passes a policy's ceiling. | Allowances | `study-cap`, `ceilings` |
| Prior spend that is stated later counts by the documented rules, in every later read and reservation. An excess is reported. | Token files | `prior-spend`, and every check of budgets |
| A file withdraws its tokens, also those that another hospital enrolls later. | Allowances | `withdrawal` |
| After a merge the duplicate is denied, and the kept token bears both spends, the overlap and either withdrawal. | Merges | `merges`, and every check of budgets |
| A round of nearly pure noise is charged, repeats the weights and pauses the study. An ordinary round does not. | Noisy rounds | `noisy-rounds`, `sums`, `progress` |
| The access log has every acknowledged enrollment, withdrawal, merge and statement read, and each transaction once with its patients. | Audit | `access-log` |
| Only auditors get a patient's studies, the access log and the salts. | Audit, API | `auditor-only` |
| A hospital's accounts bound its uploads' charges from both sides, through crashes, and reconcile with the ledger. | Accounts | `accounts` |
| The restore of an idle ledger charges only the unarchived share, undoes no withdrawal or merge, keeps every outcome and continues the audit log. | Restore | `restore`, `progress` |
| A restore under load loses no acknowledged enrollment, prior spend, withdrawal or stop, understates no spend, and gives no index or version a second meaning. Aggregators, trustees and agents continue by themselves. | Guarantees, restore | `losses`, `progress` |
| One working archive location suffices. With none, reservations end within 60 s, `status` names the cause, and the ledger catches up by itself. An emptied location can be replaced. | Archive | `archive`, `progress`, and both restores |
| Sealing, dropping and restores change no audit record, access record or outcome. | History | `history`, `audit` |
| Rounds continue without one site, with a cut link between two, and after a further crash or lost disk while a site is down. Slow and flapping sites break no promise. | Runbook, cluster | `progress`, and every check |
| After decision groups are added, each key is still in one group, and the restore has them all. | Cluster | `transactions`, `audit`, `access-log`, `restore` |
| The running studies' grants fit their project's share. A refused study does not exist, a stopped one's grant returns, and a restore keeps the grants. | Projects | `projects` |
| Every node serves the bundle that was submitted, with the digest in the study's specification. | Bundles | `bundles` |
| A statistics round charges every consenting patient of the tables once, also those whom `where` omits. Its figures are noised, and count a patient of two hospitals once. | Statistics, tables | `statistics` |
| The cluster version is 4, and never falls. | Runbook | `version` |
| A statement's parts add up exactly. | Audit | `statements` |
| The audit log has each decision once, in a chain that only grows. | Audit | `audit` |
| A receipt verifies with its model, and not with another. | Audit | `progress` |
| No token is in a log, a metric or an error. | Token files, Go library, monitoring | `secrecy` |
| A Python program gets only released weights. Its gradients are clipped and noised, and a killed program or daemon is a dropout. | Python, agent | `python`, and every check of charges |
| A revoked daemon adds to no sum. Its count of rounds survives a crash, and does not exceed the study's. | Agent | `approvals` |
| Renewal keeps the key, needs no restart and stops no study. | Deployment, identity | `renewal`, `progress` |
| A process exits with 0 after SIGTERM. A Python program reconnects to its daemon. | Monitoring, agent | `progress` |
| An unreachable shard, a cut link between ledger nodes, one trustee or every relay stalls no study. Nodes recover from empty and old disks, and can be added, drained and replaced. Agents outlast all of it. | Request, rounds, replication | `progress` |

These promises are **not checked**:

- Durability across power loss. SIGKILL keeps the page cache, so a missing fsync would pass.
- What an aggregator or trustee holds in memory, and everything about dishonest parties. The check sees that uploads are
  masked, and not that trustees withhold their shares until the commit.
- Changes of a ceiling, `strict_account`, prior spend under another policy, merges of more than two tokens, two of the three
  reasons for rejecting a round, backups in S3, and a restore with spend in an unrecorded gap.
- An old majority that runs through a restore, rehearsals, and the exact excess of a restore under load. [The disaster check](disaster-check.md) has those.
- Pools, floors, what a project pays for a study that has trained, keys that are repeated after the window, and the replacement of a dead node after five minutes.
- Running a bundle, its sandbox, standing approvals, and statistics other than a count and a mean.
- Most permissions of roles and hospitals, evaluation rounds, `BatchTransactions`, `node excuse`, and changes of the manifest other than new trustees.
- The balance of studies over aggregators, skipped slots under overload, and upgrades between releases.
- Of the daemon and Python: the masks, secret sampling, linear layers, and stopping at `--rounds`.
- That a round admits every patient who has enough allowance. Only direct transactions are checked for wrong denials.
- `AddGradients`, and the checks of `train_model` before it joins.
- The 2 s within which a certificate is reloaded. The check looks after 4 s or more.
- Clock jumps, slow disks, and any figure of speed or scale. It has 281,000 patients and 12 clients.

## Method

**Cluster.** `pomona dev up` supplies keys and configurations. The check discards that cluster's data, runs `ledger init`, and
starts 5 ledger nodes, 4 standby nodes, 2 aggregators, 4 trustees and 2 relays as its own children. Each has its own CONNECT
proxy through the `proxy` key. It issues the relays' and clients' certificates itself, from docs/operator/identity.md.

**Load.** Eight agents of four hospitals train five studies, among them a periodic, a sampled and a capped one. Two hospitals
use relays. Some uploads are dropped, repeated or sent at the deadline. Eight analysts send about 85 transactions a second,
with duplicates, timeouts of a few milliseconds, commits that race with releases, abandonment and late replays. Readers call
every node directly, without retries or proxy, so they also reach a leader that is cut off.

**Batched reads.** The library batches only budgets without a statement, models without weights, and attempts. The check asked for neither of the first two, until
a later model, which had not read the implementation either, compared it with the docs. Now 32 readers start on one client every 100 ms. Each gets a study's latest
metadata and then a budget, and one in four also lists that round's attempts. The nodes' metrics confirmed `BatchReads` calls.

**Python.** Four `pomona agent` daemons, two of them behind relays, train a sixth study on the same patients. Two programs use
`open_study` and two `train_model`, with and without `vectorize`. A daemon's vectors cannot be seen, so each program appends the weights' hash and the
patient to a file before it submits. A survivor's last attempt on version r − 1 is its part in round r, and enters the same
account as the Go clients' admissions. Each hospital's gradients have their own coordinate, and the other 96 measure the noise.

**Large cohorts and models.** One study names 40,000 of 280,000 further patients. Its cohort moves by 1% in each round, by 0.1% in
each retry, and entirely in every 50th round. In 240 s it passes the 128 rounds after which statements are folded. `ListBudgets`
must match every balance to the unit. Three more analysts send transactions of up to 3 and up to 3,000 patients. Another study has
1.7M parameters, so its sums and models exceed one log entry. Its model is also downloaded in random ranges from random nodes.
Its sums and steps are checked in every coordinate, and its masks and noise in the first 101.

**Sites and locations.** The ledger nodes, the aggregators and three trustees are spread over three sites. The archive has a directory outside
them, and an S3 server in memory at one of them. That server identifies a caller by its access key, so a partition of the site also cuts it off.
It can refuse, fail half of the requests before or after executing them, or hang and execute them late. The directory is renamed, like an absent mount.

**Projects, bundles and statistics.** Five researchers' goroutines create and stop studies with bundles, in a project that has room for three.
The four daemons also compute a statistics study every 4 s, from tables of 600 patients who are in nothing else.

**Restores.** After the faults, the check kills the idle ledger, restores it from the archive, and compares every balance and transaction exactly.
A second load then runs on the restored ledger: rounds, transactions on both sides of the unarchived share, enrollments, withdrawals and stops.
Twice, the check may fail a site and a location, and then takes every disk and restores again while that load continues. Its transactions are never retried, so each
patient's spend lies between the acknowledged commits and all that was asked for. `-losses` sets the count.

**History.** A window of 4,096 records makes the ledger seal during the faults. The nodes drop nothing until the first loss under load, because the analysts
repeat keys of any age. At the very end the whole audit and access log is read again, then mostly from the archive. Reading all 57,000 outcomes
from there took two minutes, so one in 40 is compared.

**Renewal.** Renewing a certificate that has a year left proves little, because open connections keep the old one. So the
scenario restarts every server and daemon with a certificate of 12 s, runs `certificate issue` after 6 s, and waits past the
expiry. It then reads each server's certificate in a handshake, and each daemon's from its metric.

**Faults.** Thirty-one scenarios run in seeded permutations, with full recovery between two. `scenarios.go` lists them. Two are
aimed. One stops the aggregators when `GetStudy` shows a pending release, and kills every trustee. The other lets a replica
fall behind, pauses a second and takes the disk of the third, so that the running majority lacks acknowledged entries. A run
ends by killing both aggregators after an admission, and none restarts until every hold has ended.

**Arithmetic.** Each patient's charges come from the admitted sets that clients received, the survivors of each version and
the outcomes. Each cost is compared with the formula. A charge has three times: when its hold was acknowledged, the earliest
that it could have committed, and the first proof that it had. The sight of a model counts as such a proof. These times
bound every budget read from both sides, and the final balances must match to the unit.

**Time.** Only the 60 s are judged as a promise, less the scenarios that may take a majority. Any other wait fails after
2 minutes, which separates a stall from a loaded machine.

## Can it fail?

`go test ./acceptance` modifies a valid record, at least once for each message, and requires that message.

A real record with 264 Python rounds was also modified in four ways. One patient fewer in one attempt failed `exactly-once`,
`committed` and `rounds`. One survivor fewer failed those and `python`. Noise 5% too low failed `python`, and a revocation
moved 3 s earlier failed `approvals`.

The record of seed 642001474 was modified too. One other patient in one update of the large cohort failed `exactly-once` and
`rounds`. Three more rounds in a merged token's statement failed `committed`, one access record fewer failed `access-log`,
and an account that was one unit too low failed `accounts`.

The recording was tested once with a fault outside the promises: a temporary change gave *all* nodes an old disk. Seven
checks failed: `committed`, `withdrawal`, `transactions`, `gate`, `rounds`, `audit` and `progress`.

## Runs

On a shared 32-core machine, whose load average was about 25 to 65. Seeds 1 and 2 ran before `outdated-majority` and the
check of refusals were added. Seed 5 had only the single-node, disk, membership, commit and `kill-all` scenarios.

| Seed | Commit | Replicas | Duration | Scenarios | Charged rounds | Transactions | Budget reads | Holds ended after | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c5a11ac | 3 | 30 s | 4 | 118 | 2,353 | 4,040 | 4.9 s | 0 |
| 2 | c5a11ac | 3 | 200 s | 26 | 488 | 16,889 | 25,284 | 5.2 s | 0 |
| 4 | f070517 | 5 | 170 s | 21 | 483 | 16,398 | 22,561 | 5.2 s | 0 |
| 5 | b1e4320 | 3 | 240 s | 29 | 703 | 18,195 | 27,827 | 5.0 s | 0 |
| 6 | 85360a6 | 3 | 170 s | 21 | 493 | 14,381 | 21,104 | 4.9 s | 0 |

Seed 3 has no verdict. It ran in the background, and when its shell exited, two paused trustees received SIGHUP and died.
The check reported both exits, rounds stopped as they must without a quorum, and the run was interrupted. Run it in the foreground.

With five replicas no two nodes are a majority, so that run skipped `shard-outage`.

The later runs have the Python clients and renewal, at a load average of up to 155.

| Seed | Commit | Replicas | Duration | Scenarios | Charged rounds (Python) | Transactions | Budget reads | Holds ended after | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 2a17f7f | 3 | 35 s | 3 | 173 (45) | 3,440 | 5,981 | 5.4 s | 4 of `renewal`, and 173 false ones |
| 12 | 2a17f7f | 3 | 200 s | 20 | 776 (264) | 14,474 | 25,342 | 5.1 s | 4 of `renewal` |
| 13 | 308717c | 5 | 200 s | 20 | 766 (260) | 19,402 | 30,314 | 5.0 s | 0 |
| 15 | 5ce2e2a | 3 | 120 s | 12 | 591 (198) | 9,929 | 15,348 | 5.0 s | 0 |
| 21 | 5ce2e2a | 3 | 175 s | 19 | 663 (203) | 11,511 | 21,937 | 5.3 s | 0 |
| 22 | 5ce2e2a | 5 | 175 s | 21 | 721 (261) | 15,171 | 24,591 | 6.3 s | 0 |
| 23 | 5ce2e2a | 3 | 170 s | 17 | 766 (278) | 13,808 | 22,874 | 5.5 s | 0 |
| 41 | 6355b39 | 3 | 240 s | 24 | 883 (277) | 15,180 | 30,746 | 5.2 s | 0 |
| 42 | 6355b39 | 3 | 240 s | 26 | 913 (316) | 14,486 | 31,149 | 5.2 s | 0 |
| 43 | 6355b39 | 5 | 240 s | 25 | 842 (257) | 15,592 | 28,717 | 5.2 s | 0 |
| 134043202 | 012515b | 3 | 240 s | 27 | 900 (310) | 18,290 | 106,722 | 5.4 s | 0 |
| 949217717 | 012515b | 3 | 240 s | 26 | 896 (286) | 17,596 | 104,056 | 5.0 s | 0 |
| 676190975 | 012515b | 5 | 240 s | 24 | 984 (347) | 19,894 | 110,490 | 5.2 s | 0 |

Seeds 41 to 43 ran side by side, each with all 18 scenarios, except that seed 43 skipped `shard-outage`.

The last three are the final check, with the batched reads, each alone on an 8-core machine with 9.1, 6.0 and 3.6% steal.
Of their reads, 76,419, 73,520 and 78,325 were batched. Each drew all 18 scenarios. Seed 676190975 skipped `shard-outage`, and its
`aggregator-at-commit` saw no round between commit and release. Seed 949217717 first failed in setup: the kernel gave one of the check's proxies the port of a ledger
node that had not started yet. The proxies now have fixed ports, and the row is the same seed's second start.

Seed 21 ran all 18 scenarios. Seed 22 skipped `shard-outage`. Seed 23 ended before
`drain-node`, and its `aggregator-at-commit` saw no round between commit and release.

Seed 11 had only the three new scenarios, and seed 13 none that fails ledger nodes alone. Both exposed an error in the
check. The first rounded h up, where docs/privacy-officer/privacy.md rounds it down, and so expected twice the cost. The second passed every
check and then could not delete its directory, because its own open clients restored `manifest.json`. It now closes them.

Seed 15 first failed on 95a6eef, before any fault. `vectorize` had become the default, and the check's model read a tensor's
value, which `vmap` does not support. The check now sets the option, once each way. Two runs of at most 20 s, which tried
changes to the check, passed and are not listed.

That change weakened one rule, as a third model found in review. To skip padding, the vectorized program recorded each patient
once per attempt, which also hid a patient in two batches. It now records each once per batch. With a copy of the package that
trains one patient twice, 20 s of `python-clients` at seed 31 passed before, and now fails `exactly-once`, `remaining`,
`committed` and `rounds`. The real package passes. The defect was limited to clients with more than 105 patients, because for
fewer than about 100 the daemon's own bound on the sum's norm refuses it.

### After the ledger was rebuilt

Each ran on 8 cores of a shared machine with a load average of about 20 to 80. The first has the earlier load and 23 checks, and the others have 31.

| Seed | Commit | Replicas | Duration | Scenarios | Charged rounds (Python) | Transactions | Budget reads | Holds ended after | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 498261862 | 3ca3a5a | 3 | 200 s | 21 | 701 (223) | 15,514 | 88,159 | 5.7 s | 0 |
| 101 | fdc6edb | 3 | 40 s | 3 | 193 (32) | 2,141 | 19,503 | 5.5 s | 2 of `auditor-only`, and a false one |
| 642001474 | fdc6edb | 5 | 240 s | 20 | 998 (184) | 11,129 | 116,419 | 7.7 s | 2 of `auditor-only` |
| 677595768 | 5e2d955 | 3 | 240 s | 22 | 1,017 (201) | 11,835 | 114,630 | 5.8 s | 0 |
| 545276058 | 4d10503 | 3 | 300 s | 27 | 1,247 (270) | 11,280 | 126,086 | 5.1 s | A false one |
| 794641219 | a668d99 | 3 | 240 s | 24 | 1,157 (265) | 19,376 | 116,133 | 6.5 s | 0 |
| 443459447 | a668d99 | 5 | 240 s | 21 | 1,011 (190) | 10,890 | 106,431 | 6.4 s | 0 |

The last two are the final check, with fresh seeds. Each drew all 18 scenarios. In both runs with five replicas, `drain-node`
found only five nodes and added one instead, so draining ran only with three replicas.

Seed 545276058 had only the scenarios that fail or change ledger nodes. Runs with five replicas skip `shard-outage`.

The violation was in an error's form. A call by the wrong role was refused, but without the `Error` detail that
`error.proto` promises, so `GetErrorReason` returned the same as for success. It was fixed before 5e2d955.

Two reports were errors of the new checks. Seed 101 expected a receipt not to verify with the previous version, which after a
rejected round is the same file. Seed 545276058 put one token twice in a withdrawal file, and expected two access records of that
one call. Its saved record passes the corrected check, which still requires a record for each call. No seed was run twice.

### Exact admissions and refusals

For a patient who runs out of allowance, the check found an overspend but not a wrong denial, because concurrent holds permit either
answer. `sequences` and `refusals` bring the checks to 33.

A sequence is one client's consecutive calls on 24,000 patients of its own, 6,000 a shard, so each answer has one correct value. It sends 40 large
transactions of one cost, a third with partial commits, and then 40 among small and overlapping transactions, withdrawals and prior spend.
Limited patients have a multiple of the cost, or one unit more or less. Three sequences run on an idle ledger, whose nodes all restart twice
in each, and the others under the load and faults. Either answer is accepted only where it depends on the hold of an expired transaction, or of
a shard that was left out in the last 60 s. The table counts those as ambiguous.

| Seed | Commit | Replicas | Duration | Scenarios | Charged rounds (Python) | Transactions | Admissions in sequences | Ambiguous | Holds ended after | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 741637245 | 22e780d | 3 | 25 s | 2 | 114 (27) | 3,187 | 6,578,538 | 0 | 7.6 s | 0 |
| 845530758 | 22e780d | 3 | 300 s | 28 | 1,436 (346) | 23,039 | 15,911,616 | 32 | 9.6 s | 0 |
| 751793794 | 22e780d | 5 | 300 s | 31 | 1,414 (320) | 22,458 | 15,391,381 | 8,465 | 6.5 s | 0 |

The last two ran side by side, and each drew all 18 scenarios. The one with five replicas skipped `shard-outage`.

Two runs of 10 s had temporary defects in the clients, and failed as expected. At seed 932391935, `sequences` reported a prior spend that was one
unit too low, an unrecorded withdrawal, and equal prior spends that counted once. `refusals` reported a key without a token, and a join with
a declared time. Seed 832675878 also set `training_seconds` in Python, and stopped early because the daemon had used a round of the sampled study.

### Version 4

The sites, the archive, the second load and the other additions bring the checks to 42. The machine's load average was 40 to 460.

| Seed | Commit | Replicas | Scenarios | Losses under load | Charged rounds (Python) | Transactions | Budget reads | Holds ended after | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 881822417 | 8858fab6, without the additions | 3 | 22 | 0 | 1,041 (82) | 41,324 | 154,719 | 10.7 s | 0 |
| 289968197 | 8858fab6 | 5 | 8 | 2 | 546 (46) | 6,323 | 122,293 | 8.5 s | False ones |
| 871050335 | d2188d45 | 3 | 30 | 2 | 1,591 (138) | 56,817 | 209,394 | 5.7 s | 0 |
| 56280147 | Between d2188d45 and e8b48dbf | 5 | 30 | 2 | 1,591 (139) | 37,511 | 178,447 | 5.7 s | 0 |
| 796345089 | The same | 3 | 8 | 1 of 25 | | | | 6.9 s | False ones |
| 499008576 | e8b48dbf | 5 | 2 | 30 | 115 (9) | 970 | 12,388 | 6.2 s | 0 |

Both failures were errors of the check. The first awaited the wrong words in `status`, and so kept the archive down for two minutes. Callers
then gave up on calls that took effect, which the record could not explain: each wrongly denied patient that I looked up had such a withdrawal in the access log.
The second started the restored nodes before it had run `restore apply` on the last standby, which the command then rightly refused with another message.

An aggregator that only its clients cannot reach keeps its studies for 70 s, because waiting clients call only once a minute. That is no promise, and it makes
one run in three 80 s longer.

### Attempts to break the restore and the sites

Scripts outside the repository drove real processes through the commands and the JSON API, for about 40 minutes on each subject. They found no wrong answer.

| Attempt | Result |
| --- | --- |
| 113 losses in a row, up to 4 s into `archive add`, `remove`, `set-share`, `node drain`, `add-groups`, a restart or an unmount. About three in ten had an interrupted `prepare`. | Every acknowledged enrollment, index, withdrawal and commit was restored. |
| One object or directory of the only location deleted, emptied or altered, 260 times | 230 restores lost nothing, and 30 were refused. `backup verify` had failed before each refusal. |
| The newest log segment altered, emptied or halved, or the one before it deleted | Refused |
| A location misses writes, every node restarts, and the other location is then lost | It had every segment 4 s after `status --wait` succeeded. |
| Nodes apply two different restores; `apply` or `ledger init` is repeated on emptied nodes; the first ledger's disks return | Nothing serves, and the next restore is right. |
| A location is added again through a symbolic link or a copy, or is named for a rehearsal | Refused |
| Backups with `--keep 1` into the archive's own location; a backup from before two restores; the loss of every location | Restored as the manual says |
| Five replicas on three sites. With one site killed, stopped or paused, the other nodes are killed, stopped, emptied or given old disks. Or dead nodes are replaced after 8 s. | In 527 steps, transactions resumed after a median of 0.2 s, and all but one within 7 s. No commit was lost, and no site got three replicas of a group. |

The one step took 20.6 s, after SIGTERM to all three remaining nodes at a load average of 466. Its logs were not kept. Eighteen repetitions, at 85 to 320, took at most 2.3 s.
Eight further steps are left out: the script had exhausted its patients, whose budgets showed it.

`archive add` accepts a directory inside another location, or inside a node's data directory, and counts it as a second copy. No node can tell in general that two paths share a disk.

### Review of the implementers' changes to the check

| Change | Verdict |
| --- | --- |
| Reads of merged tokens left the general checks | Weaker. Their statements and their spend by study were unchecked, as were the amounts of any read during a merge. They are back in those checks. |
| A merge's overlap had only a lower bound, and `withheld` none | Weaker: the ledger could have exhausted any merged person. Both are now bounded from the manual. |
| Any denial of a merged token was accepted | Weaker. A kept token with room must again be admitted after the merge, and must be denied if either token has withdrawn. |
| A repeated reservation may be `STALE` | Follows the API, but also accepted a refusal before the commit was sent. That now fails. |
| The auditor reads the statements | No other role's were read. Hospitals' now are. |
| Every ceiling is 1, and every study allows noisy rounds | Right for the earlier load. New policies and studies have ceilings and the noise check. |
| `trainer.py` ignores the synthetic rows | As strict: an unrecorded real patient would fail `exactly-once`. |

## Findings

Before the rebuild, one promise was violated. After a renewal, a daemon used the new certificate, but its
`pomona_certificate_expiry_timestamp_seconds` followed the old one and fell to 0. The expiry alert would have kept firing
until a restart. Commit e516b59 fixed it.

The documents were enough to reproduce capacities, costs, `sum_sha256`, the audit chain, the upload
layout and the certificates at the first try. These points were unclear, and have been corrected since:

| Where | What |
| --- | --- |
| docs/contributor/replication.md | Its advice to operators names `AwaitedPeers` and `StartReplica`, which no user can reach. The status has `awaited_node_ids`, and the command is `pomona node replace`. |
| docs/hospital/relays.md | It does not say how to get a relay's certificate, and `pomona dev up` creates no relay. |
| `ledger.proto` | It does not say what `CommitBudget` returns after a release or expiry, or `ReleaseBudget` after a commit. The check accepts only `ERROR_REASON_STALE` as a refusal. |

## The generator's upload slots

A review of the benchmark's generator found two defects.

- A client whose relay is a fault's target awaits the relay's confirmation, and held its upload slot for the whole 250 ms
  timeout. With 400 uploads a second on 8 cores and two such hospitals of eight, the lag at p99 was 1,594 ms and the run
  was invalid. Without slots for those clients it was 2.8 ms (one run each).
- Uploads that missed their deadline through the generator's backlog were omitted, even in a run that could still pass.
  They are now omitted only after 1% of the planned actions have lagged, and an omission fails the run.

## On the release's last code

These ran side by side on d4ace053, after the last change to the product's code.

| Check | Result |
| --- | --- |
| `make acceptance`, with three and with five replicas | Both passed, in 10 and 10.5 minutes |
| `make upgrade-test` from 54517a6 | All eight plans passed |
| The simulation's outages, stalls and clean stops, seeds 200,001 to 225,000 | 100,000 runs passed |
| Its archive, ledger, merges and added groups, seeds 1 to 500 | 2,000 runs passed |
