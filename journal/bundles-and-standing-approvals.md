# Bundles, and approvals in advance

## Problem

Training code travelled by hand, outside the study's hash, so one hospital could train on other features without anyone noticing. 150 studies at 60 hospitals meant 9,000 approvals.
Nothing here was chosen by measurement.

## Where the bundle is

| Option | Why not |
| --- | --- |
| In the specification | A study's record is rewritten in each round, and `GetStudy` and `ListStudies` return it |
| A blob of the models' kind | The archive's log omits those, and a restore may lose the latest |
| **A blob without a kind, named by its digest** | Chosen. The log, snapshots and backups have it with no new code, and 4 MiB bounds the cost. |

The entry point and the digests of frozen weights are inside the bundle. The first design had them in the specification, where a standing approval would have had to compare three values.

The parser encodes what it has read, and requires the same bytes. So `tar` cannot show a reviewer another file than the runner extracts, as it could with a repeated name.
A bundle is text without control characters: a lone carriage return ends a comment for Python, and overwrites the line in a terminal.

`agent review` keeps no copies. It reads the approved bundles from the ledger, and verifies them against the approvals' hashes. A local store would have gone on offering a revoked bundle as the base of a difference.

## Whom a program names

A hospital's own program names its cohort, which the operator sees. If a bundle did, an innocent `if age > 65` would give the operator one exact bit for each patient. So the agent names the whole table, and
takes the others out of the trainer's work. The price is that they are charged. Reporting them as failed was not enough: a program that fails for all of its own patients must still drop out uncharged, which
compares the failures with the program's patients.

A program gets a hash of each token. That is equal at all hospitals, so a held-out set agrees, and no program's log can contain a token.

## Standing approvals

A standing approval writes an ordinary approval for each study that it admits. The checks on each round, revocation and the protection against rollback then stay in one place. The alternative,
a second kind of check in each of them, would have read the growing list of admissions four times a second for each study.

- The share is written before the approval, and in the account's directory. A crash wastes a share, and a rollback of the data directory returns none.
- A study counts with its planned cost, which the agent computes from the specification. Returning what a stopped study has not spent would take the operator's word.
- The end date also stops the admitted studies. Otherwise a study of a million rounds would outlive it for ever.
- Agents poll `GetProject`, and admit the oldest study first, so that hospitals with equal terms admit the same studies.

An agent of version 3 cannot parse a specification with code, so it neither approves nor opens one. That was checked with the released binary.
