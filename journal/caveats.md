# The caveats of the second release

A model compared each caveat and contradiction of the second release's manual with version 3, mostly from the manual and the bugs' entries.
It ran no case for this. *Open* means that a change of the code could still help.

## Fixed

| Caveat | Fix |
| --- | --- |
| Callers of the API left no receipt | [Nodes keep them](bugs/known-restore-loses-api-calls.md) |
| Only words forbade a second `ledger init` | [A ledger's identity](bugs/known-ledger-init-repeated.md), which [callers pin](bugs/new-configuration-creates-second-ledger.md) |
| A replaced majority kept serving | It [stops](bugs/restore-old-node-answers.md) when it meets a restored node, and refuses the restored ledger's callers |
| `pomona init` kept every party's key by default | [Only for loopback hosts](bugs/known-init-keeps-all-keys.md) |
| Each agent had its own account | [One for the hospital](bugs/known-agents-separate-accounts.md) |
| A `Config` that a program fills in had no account | [It has a default](bugs/filled-config-keeps-no-account.md) |
| A `Config` that a program fills in could restart on an old manifest | [It stores newer ones](bugs/filled-config-restarts-on-old-manifest.md) |
| The API counted the operator's equal prior spends once | [They are added](bugs/known-operator-prior-spend-counted-once.md) |
| A wrong file withdrew other hospitals' patients | [That needs a flag](bugs/known-foreign-withdrawal.md) |
| `budget reserve` succeeded with denied patients | [It exits with 1](bugs/known-reserve-exits-0-with-denied.md) |
| `train_model` tested real patients without a charge | [It reads none](bugs/python-uncharged-uniformity-test.md) |
| A trainer whose patients all failed was only warned | [It gets an error](bugs/known-all-records-fail.md) |
| The access log kept presumed patients | [No node presumes](bugs/known-presumed-patients-in-access-log.md) |
| A study's histogram counted the patients of any round in one block of 32 | Since version 2, each round stores its set, so the count is exact. The caveat remains only for a study whose rounds on that shard all ran at version 1, which discarded those sets. |
| A restarted voter waited for one that was down | [Not after a clean stop](bugs/known-majority-waits-for-dead-node.md). That entry argues why a crash must wait. |

## Open

| Caveat | State |
| --- | --- |
| At a sampling rate of 1, all rows together can make `train_model` late | A known issue, after [a failed attempt](bugs/python-all-rows-make-round-late.md). |

## Inherent

| Caveat | Why |
| --- | --- |
| Two tokens, or late prior spend, can exceed an allowance | That spend precedes the ledger's knowledge of it, so it can only be reported. |
| One spend that two hospitals state is added; a hospital's second value replaces its first | A number does not identify its release, and a repeated import must change nothing. |
| Lying nodes, over f trustees, two colluding hospitals, a forged or withheld manifest, a stolen key, poisoning, an isolated noised update | These need a dishonest party beyond the [threat model](../docs/privacy-officer/threat-model.md). |
| A hospital can enroll, charge or withdraw any token, and infer studies from balances | The ledger cannot know whom a hospital treats, and balances are exact. |
| A majority of old disks, a memory snapshot that is resumed twice, a lost account | No remaining byte shows the later state. |
| Understated `--unrecorded-*` or `--lost-at`; an excused node that runs again; `DiscardReceipts` | Each is the caller's assertion about something that the ledger cannot see. |
| A restore loses the gap's models, access records and unrecorded keys | [Its inputs lack them](bugs/known-restore-loses-api-calls.md). Receipts default to a local directory, because no program knows which storage outlives its machine. |
| A down shard is charged late and keeps its holds; no hold ends without a decision majority | A group without a majority cannot write. The durable hold already covers the charge. |
| A down shard's patients are denied; overload sheds rounds; a round needs three hospitals | Otherwise patients would be used without a hold, holds would outlast their bound, or a sum would reveal a hospital. |
| A raw API call without `request_id` can, if delayed, undo a later ceiling, pause or pin | That is linearizable: an unanswered call is concurrent with every later one, and a retry without an ID is a second call. The node gives each call an ID, so its own retries take effect once. |
| A charged round that fails is not refunded | Its sum may have been unmasked. |
| Direct transactions have no gate; custom loops, `AddClippedSum` and feature scaling are unchecked | The hospital computes them on its own records. |
| With a secret sample, a crashed trainer is charged; failing or large patients are zeroed or truncated | Any visible reaction [would reveal the patient or the sample](bugs/late-trainer-reveals-sample.md). |
| Accounts are not strict by default | Strictness guards only against a lying operator, and costs about 30% of the allowance. |
| A researcher's `±` is too low | [The true one reveals the roster](bugs/rounds-researchers-noise-too-low.md). |
| Hospitals read transaction keys; records of version 1 identify patients | Records are chained. New keys with a token's form are [redacted](bugs/operator-token-in-audit-log.md), and only auditors read the old records. |
| The forecast ignores future direct transactions | Its balances include the past ones. Unlike a study, a transaction has no schedule, and one call can spend a whole ceiling at any time. The forecast gates nothing. |
| Access records have no hash chain | The promise is a durable record. Checksums and the comparison of replicas find damage, so a chain would guard only against lying nodes, which could omit a record before chaining it. A rewrite shows only against an earlier copy, with or without a chain. |
| A read is true as of one instant; `ListStudies` omits a down group; `Submit` alone can lose an update; arguments show in process lists | The first holds for any read, the list names the group, `Send` is the complete call, and `-` reads a token from standard input. |

One gradient step a round, the need for half of a cohort's shards, and the consortium's latencies are limits of the design, and give no wrong result.

## Contradictions

| Subject | What holds |
| --- | --- |
| A late trainer | It drops out uncharged before the sample is drawn, and is charged afterwards. |
| A changed ceiling | Existing studies keep their share if it falls, and gain if it rises. |
| Equal prior spends | They are added, in the API too. |
| A merge into a higher order | It is refused if it would exhaust the person and the opposite merge would not. |
| A running majority | Its replicas must have recovered. A running node's copy is usually corrupt. |
| A study's hash | It omits `allow_noisy_rounds`. |
| An audit export | Its version is 1 or 2, and earlier audit commands refuse newer logs. |
| `status`; `audit access` | The first exits with 1 for a diverged replica. The second lists merges. |
| A token file's other columns | They are not imported, and one that suggests spend is refused. |
| Researchers | They see a noised count, and no exact one. |
| Withdrawal | It needs no enrollment. |
| Indexes | Only a restore retires one. |
| A relay's CPU time | 7.7 to 12 ms for each client. |

## Checks that had become easier

| Check | Verdict |
| --- | --- |
| The `reads` overload job never searches the charge log | The new job `statements` does. The manual has no figure for it yet. |
| `TestBytesThatTheSocketRefusedPrecedeTheNextWrite` has a smaller body | As strict: the socket's buffer shrank too, and the test fails unless the socket fills. |
| `separate_agents.json` starts its studies over four periods; `thousand_machines.json` has 150 studies | Both remain easier than the runs that failed, and their figures state the load. |
| A recycled accumulator was caught only in some runs | The tests of `quantization` [catch it in every run](privacy-review.md). |
| `faults_groups.json --seed 119` missed its latency limit at a668d99 | It passed at db60594 and c92a3f7. [One later failure](third-release-runs.md#faults) came from before the first fault, on a busy machine; the cause at a668d99 is unknown. |
| The [overload entry](overload.md) described a reverted bound | Corrected. |
