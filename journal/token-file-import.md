# Importing token files

## Problem

A first enrollment fixes a patient's policy and prior spend for good, so an invalid file must enroll nobody. The
largest file has 14 million rows and 1 GB, and hospitals export it from databases and spreadsheets in many forms.

## Memory

| Option | Memory at 14 million rows | Result |
| --- | --- | --- |
| Enroll while parsing | Constant | Rejected: an invalid row near the end leaves the rest enrolled. |
| Parse once, keep the tokens and an index of them | About 640 MB before garbage collection (calculated, not built) | Rejected: it grows with the file. |
| Read twice: check, then enroll | 243 MiB, measured, for batches in flight | Chosen. The import took 21 s, 16 s of it the command's CPU time. |

Parsing takes about 370 ns a row (`BenchmarkValidate`), so the second pass costs about 5 s, and it overlaps the
ledger's work. A pipe cannot be read twice and is held in memory.

Repeated tokens need no table, because enrollment is idempotent and the returned patient indexes count the distinct
patients in a bitmap. The exception is a file with prior spends: batches run in parallel, so either of two values
could be recorded. Such a file keeps 24 bytes a row during the check, which peaked at 652 MiB.

## Leniency

The danger is a file that parses to something else than it means.

- Strict CSV quoting refuses ordinary TSV files, whose writers leave a quote such as `5'11"` unescaped. With lenient
  quoting an unclosed quote silently swallows the next rows. So quoting is lenient, and a cell that spans lines is
  refused if it contains a token.
- A title above the header is skipped, unless it contains a token.
- An unquoted `0,5` in a comma-separated file would be a prior spend of 0, so a row with more cells than the header
  is refused.
- Ignoring other columns would also ignore `prior_epsilon`, so names close to `prior_spend` are refused.

Of 103 rewritten forms of two sample files, none was misread. The first version refused the two with CR line ends,
because `encoding/csv` knows only LF and CRLF; they are now converted. The 27 that
remain refused have an invalid token, an invalid number or no rows.

## Figures of the first release

| Command | Time | Peak memory |
| --- | --- | --- |
| `patients import` of 14 million new patients (1.0 GB) | 21 s | 243 MiB |
| `patients import --dry-run` of the same rows with `prior_spend` | 15 s | 652 MiB |
| `budget reserve --admitted` of 3 million patients | 5.9 s | 531 MiB |

Each is one run against `pomona dev up`, on a 32-core AMD EPYC machine that other work kept fully loaded.
