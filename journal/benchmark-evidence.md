# Missing evidence in the benchmark

## Problem

The checker knew two results, pass and violation, and a failed read became one of them by accident.

| Failed read | Result |
| --- | --- |
| The commit, while a reveal was held for 250 ms | Check 6 passed |
| Every budget read | Check 5 passed |
| The outcome, right after a version appeared | A later read found the commit, and check 2 passed |
| A version's file | "The released weights are not the previous version less the decoded sum", once for each model |
| A version's survivors, which came with the file | Nobody had contributed, so the round's charge and its patients' balances were "wrong" |

A fleet run reported 34 wrong weights while its coordinator missed 99 versions. The generators read the survivors by themselves, so the
fourth row gives exactly that symptom and no other. We did not have that run's history, so this is the mechanism, not a recheck of those 34.

Uploads were replayed one period later, when the attempt had closed. We built an aggregator that adds a repeated upload again. A run
that replayed a whole round passed with it.

## Options

| Option | Outcome |
| --- | --- |
| Any failed read fails the run | Every fault run would fail |
| Hold a reveal until the ledger answers | The harness would delay rounds most when the ledger is slow |
| Count cases by rule, and call a run invalid above half | Chosen |
| The same limit for the end of reservations | Rejected. Such a case is unchecked only if it was not seen to end in time, so a collapse would have passed on the other transactions. One case invalidates the run. |
| Repeat every upload of 2% of the rounds at once | Doubles those rounds' uploads, and checks nothing in a short run |
| Repeat the first accepted upload of every attempt | Chosen. It adds 1.7% of uploads at 60 clients, and catches the seeded defect in the first round. |
| A longer timeout for the coordinator's downloads | One machine would still receive every model |
| The generator that checks a model downloads it | Chosen. The coordinator reads metadata only. |

The soak compared its last two thirds with a tolerance of 10%, and so accepted 2,554, 3,064 and 3,250 MiB. The tolerance is now 3%, which that
run fails. We have not measured how much the means of a truly flat service vary.
