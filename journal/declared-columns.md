# An import declares its columns

## Problem

A prior spend that an import does not read gives a patient allowance that is already spent. Version 3 ignored every unknown column unless
its name, or a title above it, suggested spend. That took a dozen regular expressions, and each model tester found another
name: `LifeTimeEpsilon`, `spent_in_prior_years`, then `prior_spnd` and `Vorverbrauch`. The same lists refused harmless files, such as one
titled "Privacy budget export" with an `age` column.

## Options

| Option | Result |
| --- | --- |
| More words, and an edit distance to `prior_spend` | Rejected: it finds `prior_spnd`, but no other language. |
| Refuse only columns of small numbers | Rejected: it drops `exhausted` and `half`, and a file is accepted or not by its values. |
| Refuse every other column | Rejected: hospitals would edit their tables in a spreadsheet, which damages tokens. |
| Refuse every column that holds data, unless `--ignore-columns` names it | Chosen. It costs one flag, which the error prints. |

There is no wildcard, because a script with one would drop the spend column that a later export adds. For the same reason a position
such as `column-1` selects only a column without a name.

## Details that took a second try

- The error for data below a blank last header cell must not suggest the flag. In `token,prior_spend,` the row `TOKEN,0,5` has a decimal
  comma, and ignoring its third cell would read 0. It stays a row with a surplus cell.
- A name keeps its currency or percent sign when it is normalized. `Prior Spend ($)` is then an unknown column, and needs no rule.
- Lower-casing refused `GRÖSSE` for `Größe`. The generated variants found that; names are now case-folded.
- The header search walked backwards to find the start of a quoted cell. It now parses forwards, and lets only a valid row span lines.

## What went with the guesses

Version 3 refused two tokens for one `MRN`, and several values in a column such as `RuleId`. Both guessed a meaning from a name, and
missed `Fallnummer`. We first deleted both, and relied on the refusal of undeclared columns. A model tester then pasted the printed flag
for a linkage tool's `RuleId,Token,RecordId`, and 20 persons got 100 allowances, with no way to have that checked. So `--person-column`
declares the column that identifies the person, and the error offers it. It uses the index that finds a token's differing prior spends.
Detecting such a column by its values does not work: `site` also has many tokens for each value.

## Size

The package fell from 1,303 lines to about 1,000, and with its tests from 2,055 to about 1,650. A fifth of the rest, `alignment.go`,
detects cells that a stray quote or delimiter has moved. Requiring RFC 4180 and equal row lengths would delete it, but would refuse the
unescaped TSV of databases and rows without their trailing blank cells, which version 3 reads correctly. So it stays. A model tester then disabled six of its
checks one at a time, and each made tests of awkward exports fail. With `--person-column` the package has about 1,050 lines.

## Variants

Of 166 generated variants of three samples, version 3 read 119 as their reference and refused 47. This version reads 116, and misreads none.
The three new refusals add a column `Remarks`, and print the flag.
