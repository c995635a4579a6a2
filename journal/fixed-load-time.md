# A load time that is fixed before the table is read

## Problem

The service sees every call of an agent. Between approval and the first join, the agent works on the records, and its next call showed for how long.
A model tester [moved a first join by a second](bugs/table-load-time-shows-one-patient.md) with one boolean of one patient. Reading the code found more such calls:

| Call | What its time or content showed |
| --- | --- |
| The lookup of the tokens | The time to read the file, unrounded. Its order was that of the patients' first rows, and so perhaps of a column. |
| A bundle's `open`, `resolve` and first join | How long the program had worked on the table |
| The next start after a failure | The position of an invalid row |
| The download of the next study's bundle | When the previous program freed its start slot |

## Options

| Option | Why not |
| --- | --- |
| Round the duration up to a step | The first design. A researcher adds expressions until the load is at a step, and one patient then decides it. |
| Evaluate in constant time | Parsing, hash tables and a bundle's Python have no such form, and a patient's row count alone changes the work. |
| Load at registration | That hides the file, but not a study's expressions or program, which the researcher chooses. |
| Derive the time from the file's size or from a measurement | Both are functions of the records. |
| A declared time, and refuse the study after a miss | The refusal is a step too, and sharper than the chosen one. |
| A declared time, and steps with a random phase after a miss | **Chosen.** |

## The rule

Let L be the declared time. Before it waits for a slot or opens the file, the agent has made every call that the load needs, and draws u uniformly from 0 to 1.
The load ends at the first time L × 1.25^(u + k), for k = 0, 1, ..., that follows its work. A failed load starts again a fixed delay after that time.
What follows depends only on the set of tokens, which the operator sees anyway. A bundle's program gets placeholders for its patients, so it can do all of its preparation
before the lookup.

- **Two loads that take at most L** end at the same time for every u. Nothing is revealed.
- **Loads of x and y > x** end differently only if a step lies between them. The steps are uniform on a logarithmic scale, so that has a probability of at most
  ln(y/x) / ln 1.25, for every x. There is no boundary toward which a researcher can tune x.
- **A researcher cannot cheaply leave the first case.** A study's L grows in proportion to the cost of its expressions beyond 256 simple passes over a column. A bundle's code is reviewed.

A ratio of 2 would lower the probability threefold. It would also let 150 programs, which need 18 s to start, join after up to 36 s instead of 22.5, and so miss a period of 30 s.

## What no design can fix

An agent cannot contribute a patient's rows before it has read them, and a patient may have any number. For any time T there are two tables that differ in one patient, of which only
one is loaded by T. At T the agent can stay away, which is visible, or contribute without the unread rows, which are also other patients', so that one patient moves the sum by many
clip norms. Or it can never join before the largest permitted table would be loaded, which is this design with an L of that size. So a miss of L is visible, like
[a miss of the training time](fixed-send-time.md#what-no-design-can-fix), and the threat model states it.

A program that the hospital starts itself is outside the rule, because the agent does not know when its load begins.

## Cost

Each start of a study waits 5 to 6.25 s by default, which includes its load. A program's rounds look each patient up in two more maps.
One run of `pomona-bench hospital --rounds 2 --start-delay 40s` on an idle machine passed: 300 of 300 rounds on time, 7.51 GB, and every study uploaded 46.8 s after the kill, as before.
Its 150 programs need 17 s to start, so most of them exceed the default load time. Such a hospital should declare more, and then resumes later.

## A model tester's review

A model tester who wrote none of this checked the rule against the code, and logged a real agent's traffic at a proxy. **Verdict: the rule and its bound hold. The third claim was false, and is fixed.**

- **Traffic.** A table of 1M rows loaded in 0.7 s, and its lookup left at 6.0 s. Before that the agent sent only its periodic polls. A load of 14.0 s ended at 16.5 s.
- **Failures.** By the code, closing a study after a failed load makes no call, and the restart waits for the next end time.
- **A researcher could leave the first case.** L grew with the *number* of operators. With under 256 of them, 120 powers of a subnormal number made that load take 14 s, and 240 calls of `lower` 42 s, on a busy machine.
  Such a time can depend on how many rows meet a condition, and so shows that number roughly, without a charge. A bundle's L did not grow at all, although a standing approval leaves `where` to the researcher.

Each operator now counts by its slowest measured case, in both kinds of study. One unit is about 5 ms for 1M rows, so 256 take a quarter of the default L.

| Operator | CPU ms for 1M rows | Units |
| --- | --- | --- |
| Arithmetic, comparisons | 3 to 12; 22 for text | 1, and 1 for each operand |
| `exp`, `log`, `year` | 8 to about 20 | 4 |
| `in`, `contains` | 25 to 37 | 8 |
| `??` of two text columns; of ten | 99; 1,138 | 8 for each column that the result can come from, as for `?:` |
| `**` | 54 to about 135 | 32 |
| `lower`, of 1M distinct texts of 45 characters | 301 | 64 for each such column |

Longer texts take longer, but so does the reading of their file, which the hospital's L must cover. The units are measurements of one processor, and no proof.
`TestLoadTimeGrowsWithSlowOperators` has the cases.
