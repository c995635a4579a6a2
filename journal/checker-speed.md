# The checker's speed

## Problem

Checking `ceiling.json` took about 5 minutes, longer than the run. In a profile, 88% of the CPU time was the test of whether
a denied patient had room, all on one core. It looked the patient up in the sets of each of about 100 reservations in effect.
The guess in `benchmark-history.md`, that few patients need this test, was wrong: 5% of the patients are near their allowance,
and every round names them. Ten times the models means ten times the denials, and ten times the lookups for each.

## Options

| Option | Verdict |
| --- | --- |
| Cheaper lookups, in a dense bitset for each reservation | Not built: still quadratic in the number of models |
| A column with the sum of each patient's holds | Chosen. A denial costs one load, and an attempt two more passes over its patients. |
| Independent blocks of 65,536 accounts | Chosen. No rule relates two accounts. The passes stay in the cache, and use every core. |
| `Model.SelectAccounts` and a whole check for each block | Not built: each block would scan every attempt's clients. The rounds' events are listed once instead. |

The two were built together, so their gains were not measured separately. The lookups that the column replaces were 237 of
268 CPU seconds.

## Results

The histories are synthetic. They have the workload's rounds, set densities and allowances, and fake vectors. Each process had
8 cores of a busy AMD EPYC virtual machine, at idle priority. Times exclude reading the file.

| History | Before | After |
| --- | --- | --- |
| `ceiling.json`, wall time | 247, 251, 288 s | 7, 9, 15, 21, 43 s |
| `ceiling.json`, CPU time | 258–270 s | 37–40 s; 54 s in the slowest run |
| `ceiling.json`, peak memory, of which 4.2–4.6 GiB is reached by reading the file | 4.9–5.5 GiB | 6.0–6.5 GiB |
| `tenfold.json` with all 9,000 rounds and 1/40 of the patients, clients and parameters | Stopped after 610 CPU s | 11 s, 50 CPU s |

The columns were 9 bytes for each patient of the population, even on a machine that checked one shard: 1.3 GB for
`tenfold.json`. Now a core has 1.3 MiB of columns and buffers, and a copy of one block's sets. Those copies are garbage, so the
peak rose. With `GOMEMLIMIT=2600MiB`, the second history peaked at 2,477 MiB instead of 3,852, and took 57 CPU s.

## Equivalence

- The reports of two real runs, one with faults, are the same byte for byte.
- With the limit of 20 messages for each check removed, the results are identical for the synthetic ceiling and for 300 variants
  of the two runs. The variants had tied and moved times, changed sets, outcomes and reads, and lost replies. Some had over
  200,000 violations.
- With the limit, a check with more than 20 violations may list a different 20. The count is the same.

The blocks use `History.SelectAccounts`, which dropped a transaction whose only patient in the range was admitted without being
named. The whole checker would have replayed that charge, so the selection now keeps it.
