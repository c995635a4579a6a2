# Prior spend as entries with IDs

## Problem

Version 3 [computed a total from a set of values](prior-spend-function.md), and guessed from equal amounts and from the time of a merge
whether two values were one spend. Each guess was wrong for somebody, and nothing could correct a total. That left eight known issues. The
search for a value's other hospitals also made an import of 3M patients 2.3 times as slow with 600 hospitals as with 60.

## The contract

An entry has an ID. The highest value of an ID stands, IDs add, and a merge is the union. The operator can lower an entry, so every
other rule may choose the higher total.

| Question | Options | Choice |
| --- | --- | --- |
| What names the token in a default ID? | Its digest, or its patient index | The index. It is 4 bytes, and may appear in the access log. The ledger has no tokens, so a list of patients needs indexes anyway. |
| `shares_prior_spend` | Map it to one reserved ID: two hospitals' shared 3 and 5 then count as 5, which is less than version 3 promised. Map it to an ID made of the amount: raising a shared 7 to 8 gives 15. | It stays a flag of the default entry, and the sum skips a flagged value that equals another. That is one function, and keeps the documented totals. |
| A correction, followed by the hospital's routine import of the same wrong file | "The highest value stands" undoes the correction every week | An entry remembers the values that corrections replaced. Those are a conflict and change nothing. |
| A correction, followed by a repeated merge | A revision number in each entry loses a value that is forwarded while the merge is pending, because its revision is 0 | The kept token absorbs each duplicate once. A count suffices, because the catalog's list of a person's tokens only grows at its end. |
| A value for a duplicate | Forward it only, as version 3 did | Store it at the duplicate and forward it. It then does not matter whether the merge reads before or after, or whether a restore has lost the kept token. |

The price is that a hospital which replaces a duplicate by the kept token, and keeps the value, states a second spend. Version 3 counted that once,
and for the same reason counted separate values of 6 and 5 as 6. The import reports a conflict, and the person is listed for review.

## Storage

| Design | Verdict |
| --- | --- |
| A bitmap of patients for each hospital, as before | Finding a patient's hospital searches them all |
| A record on disk for each patient | 14M writes to the store for the first import |
| A 2-byte column that names a template: the entries without their patient and amount | Chosen. It adds 28 MB to a replica of 14M patients, and nothing for pages without prior spend. |

A first version allowed one entry in a template. A patient whose value two hospitals share then needed a record, where version 3 needed two bits. Templates
now hold several entries. Combinations of hospitals may take only the first quarter of the numbers, and get records after that. (With 600 hospitals that was most of an import, so a patient now has [a number for each entry](many-hospitals.md#imports).)

`BenchmarkImportPriorSpend` imports 3M patients into three processes, a quarter of them at two hospitals. The machine was shared, with a load of 38 on 32 cores.

| Second hospital's value | 60 hospitals | 600 hospitals |
| --- | --- | --- |
| Separate | 2.2, 3.2, 3.3 s | 2.2, 2.3, 3.7 s |
| Shared | 1.5, 1.6, 3.2 s | 1.4, 2.2, 2.2 s |

At a load of up to 270, an earlier run took 1.5 to 1.9 times as long with 600. A profile showed 1.08 times the CPU time in `Apply`, and the rest is
probably the latency of five times as many calls.

On a quiet 32-core machine, at commit 46fad258, three runs of `BenchmarkImportPriorSpend` imported 3 million patients with separate values in 1.47, 2.20 and 1.46 s
through 60 hospitals, and in 1.55, 1.54 and 1.43 s through 600. Shared values took 1.39, 1.36 and 1.26 s, and 1.41, 1.31 and 1.21 s. The medians' ratios are 1.05 and 0.96.

## The migration

Converting a record when a command first touches it, as version 3 did, keeps every old format alive in every code path. Instead the leader proposes
commands that convert up to 8,192 slots each, and a cursor determines each slot's format. Imports wait meanwhile, and reservations do not. A cluster of
version 3 with 3M patients, 750,000 of them with two values, converted in 12 s on the shared machine.

A kept token's shard knows neither its duplicates' indexes nor the values that version 3 hid in a maximum. So the person is denied until one
command has brought the duplicates' entries. Keeping the old total meanwhile would avoid a denial of seconds, but that total can be too low.

| Old state | Conversion | Why |
| --- | --- | --- |
| A value of version 1, or a total that version 2 restored | An entry of its own. An import of the same amount by a possible source, without a spend ID, replaces it. | Giving it to the only hospital undercounts if the operator stated it. Adding every repetition would double all such patients at the next import. So a raise without a repetition now counts twice, and is listed. |
| Values after a merge, at version 3 | One entry for each named token | Their sum is an upper bound of the hospital's total |
| A value in a record that version 2 could have written, on a shard that has seen a policy of lower order | Unbounded | Version 2 kept the highest value with the order of the latest one, so no bound is known |

We first applied the last rule only to records that show version 2 as their writer. Version 3 can convert such a record without a trace, and 4,000 random
histories then had several patients with allowance whose spend was unbounded. The first 300 seeds had none. So the rule now covers the records of version 3 too.
On a ledger with policies of several orders, that denies a higher-order patient who has several values or a merge, until the first hospital repeats its import.
We found no stored fact that tells whether a ledger ever ran version 2.

A value that a restore of version 3 replayed for a merged person has lost its token. It is dropped if the hospital has an entry that is at least as high, because by
the rules of that version it was the hospital's total for the person.

## What the tests found

- The random histories of versions 1 to 3 found, in 1 of 300 seeds, a value of version 1 that version 2 had doubled and that the review did not list.
- The test of a lost total showed that version 3 forgot the total if the first enrollment stated more. The lost patient's record still has it, so the migration reads that.
- The upgrade of a real cluster listed nobody, although one merged person had a raised value: the union dropped the flag of the later value.
- Rereading the manual against the code showed that a repeated import undid the correction of a value of version 1, because its ID differs.

## Merges after a restore, and hospitals' accounts

A restore's share is direct spend without an access record, which used to exhaust a merged person. A restore from the archive loses only unsampled
transactions, so up to twice the share now counts as unsampled, and the merge charges twice the smaller amount. A transaction whose outcome was lost has
no record of its sampling. It is harmless if it had one of the tokens, and otherwise still needs `--assume-unsampled`.

An account knows totals, and not which uploads two tokens shared. So it takes the overlap from the ledger, which can only lower what the account permits.
