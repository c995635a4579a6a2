# Showing a depleted cohort

A round left out exhausted patients silently, and a researcher may see no counts. Now a study has the denied fraction in steps of 5%, and pauses
uncharged above its limit. The options were compared by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the limit is | In the specification. Agents of version 3 refuse an unknown field, every study file would get a new hash, and the owner could not raise it. | Beside `allow_noisy_rounds`, outside the hash |
| Who decides | The aggregator. One of version 3 would ignore the limit. | The decision group, in the command that fixes the admitted set. No client has seen that set yet. |
| What is counted | Named less admitted. With 150 studies on the same patients, holds alone would pause studies. | The shard adds a denied patient's holds back, and counts those who still cannot pay. |
| Rounding | Down, which cannot express "above the limit". Or up from 0%, which tells no patient from one. | Up, with a first step from 0 to 5%. The abort is decided from the rounded value, so it reveals nothing more. |
| A late shard | Counting its patients as admitted, which understates | They are in neither sum. Shards are a hash of the token, so the rest is a fair sample. |

## The cost of ignoring holds

The first version looked up every denied patient in every hold, on the guess that denials are rare. They are not: `consortium.json` has 1% of
patients without an allowance, and 5% at the end of theirs. `BenchmarkCountExhausted` has one of 16 shards of such a round, with 8,750 denied
patients and 100 holds. The machine was shared, so only the ratios count.

| Lookups | For one shard |
| --- | --- |
| Every denied patient | 53 ms |
| 64 evenly spaced ones | 1.6 ms |
| **One for each 1/256 of the named patients**, here 13 | 0.26 ms |

The answer is needed only to 5% of the cohort, so the sample can shrink with the denied fraction. The count is exact for up to 256 patients on
a shard, and whenever holds cause all of the denials or none. Otherwise its standard deviation is at most 1.7% of one shard's cohort when 30% are
denied, and less over several shards. A cache of the patients who are in no hold would be exact, but each new hold would have to update it.

## The ledger does not see the exhausted patients

The first design counted only at the shards, and would have shown 0% in exactly the case that it was built for. An agent's own account knows
whom training has exhausted, and leaves them out of its join. So a join now lists them. It is a list and not a count, because a patient of
several hospitals must count once. Naming them as ordinary patients was no option: a strict account omits patients whom the ledger would admit.

The first run on real processes then measured 27 of 27 patients instead of 57 of 240. The catalog was down, the agents' lookup of their new
patients' policies was late, and they named nobody. A join therefore also counts the patients that it postpones.

An agent of version 3 reports neither, so its exhausted patients stay invisible until it is upgraded, and the fraction is shown as a lower
bound (`bugs/projects-denied-fraction-of-old-agents.md`). A charge that is committed and not yet
settled counts as a hold, so the fraction could lag by one round, until [held patients counted too](bugs/depleted-round-is-charged.md).
