# Statistics rounds

## Problem

Every project starts with counts and a table of baseline characteristics. In a trial project each had to be disguised as a step of SGD, with a
program at every hospital, and the result had no interval.

All times below are from a shared 32-core machine under others' load, so they are upper bounds.

## The round

| Option | Consequence |
| --- | --- |
| A new kind of transaction | A second commit path, with its own restore and audit rules |
| A study whose model has no tensor | Every reader of a model needs a special case |
| A study with a placeholder model of one weight, which each version repeats | Chosen. The state machines needed one flag, which keeps the study from an aggregator of version 3. |

The ledger stores the noised sum, and the client decodes it. Decoded figures would have been several times larger, and a better interval could
then never apply to a result that has been paid for. The noise coordinates, Fieller's interval and the harmonic basis moved from evaluation to
`noisedsum`, and both use them.

**A round waits for everybody.** Training accepts any three hospitals. A one-round study would then finish as soon as the first three had approved it, and a count that
lacks a hospital looks like any other. So `min_client_count` defaults to `client_count`, and an unavailable shard aborts the attempt. That also
makes `max_dropout` 0, which narrows a bin's interval from ±62 to ±51 with 60 hospitals.

The agent's account also omits patients whose policy it has not yet looked up. That became an error for statistics. On the first run with a large
table it stopped a join that would have lacked all 704,070 patients of one hospital.

## The clip norm

The plan was to clip each patient's whole vector. Clipping would bias every statistic of a patient who has many, without a trace in the
results. Instead the norm is at most 1 by construction: each function's block has that bound, and the weights' squares add up to 1. A test shows that a patient
beyond every bound reaches it, so none of it is wasted. Totals are integers, so one patient cannot change how another is rounded.

| Choice | Alternative | Gain |
| --- | --- | --- |
| A mean's value is centered on its bounds | Values from 0 | Half the noise |
| All patients are the sum of the groups and `(other)` | A block of their own, as in evaluation | Each group has 0.71 of the noise. With two groups, all patients have 1.22 times as much. |
| Cumulative counts in the harmonic basis | One coordinate for each bin | At the median, 2.0 against 5.0 deviations with 100 bins, and 2.7 against 15.8 with 1,000. Both are computed, not measured. |
| A covariance takes centers, scales and `max_norm` | The worst case within the bounds | For 8 columns of the diabetes data, correlations within ±0.024 instead of ±0.12, with 2% of the patients clipped. Without them, some had no value at all. |

The default weights are proportional to each function's noise at an equal weight, which minimizes the sum of the variances. They are reasoned, and not tuned.

With 100,000 patients at 60 hospitals and a share of 1/1,000 of epsilon 8, the plan gives ±51 for a bin, which is a standard deviation of 25,
and ±0.09 to ±0.17 points for a survival curve.

## The intervals

A quantile's interval has every grid point at which the noised cumulative count could be the exact one. It needs no density, and is conservative.
A survival curve propagates its gradient through the product, and stops when the patients at risk are below 6 deviations.

Coverage in 1,000 rounds with the agents' encoding and noise, against pandas and lifelines. Each entry is the mean over a function's values,
and the lowest of them.

| Function | Synthetic, 1,200 patients | With 10 times the noise | Diabetes, 71,518 patients, noise multiplier 20 |
| --- | --- | --- | --- |
| count | 0.952, 0.944 | 0.949, 0.940 | 0.955, 0.942 |
| mean | 0.949, 0.936 | 0.950, 0.938 | 0.960, 0.942 |
| histogram | 0.950, 0.932 | 0.951, 0.930 | 0.959, 0.950 |
| quantile | 0.979, 0.942 | 0.988, 0.942 | 0.989, 0.945 |
| kaplan_meier | 0.957, 0.933 | 0.969, 0.934 | 0.957, 0.942 |
| covariance | 0.949, 0.938 | 0.955, 0.933 | 0.950, 0.937 |

On real processes, with the diabetes data in two CSV and two Parquet files and a noise multiplier of 0.033, every count was within 0.8 of pandas, every
quantile was equal, and survival was within 0.00003 of lifelines.

## Expressions

`expr-lang/expr` parses them. Its virtual machine was rejected:

- It can fail or loop for one row, as in `age == 93 && all(1..1e6, ...)`. The service would see that, and no charge covers it.
- Its `nil` is an error in a comparison, where a table needs SQL's rule.
- It took 560 ms for one condition over a million rows, against 57 ms column by column.

So a subset of its syntax tree is evaluated over whole columns, with every operand for every row. The same evaluation over no rows is the type check,
so an error cannot depend on a record. The cost is size: the library reaches `reflect.Value.Method`, which stops the linker from dropping unused
methods. With Parquet, the binary grew from 59 to 79 MB.

## Timing

Everything that depends on a patient's rows happens before the first join, and its duration is rounded up to a whole second. The round only adds
a few integers for each admitted patient, under the fixed send time of any trainer. A load that ends near a whole second can still reveal on which
side of it one patient's rows put it.

## Speed

`BenchmarkStatistics` first had 50 statistics over a million rows of 15 columns, from the file's bytes to the sum, on 8 threads.

| Patients | Format | Read | Reduce | Sum | In all |
| --- | --- | --- | --- | --- | --- |
| 250,000 | CSV | 0.63 s | 0.26 s | 0.10 s | 0.99 s |
| 250,000 | Parquet | 0.61 s | 0.26 s | 0.09 s | 0.95 s |
| 1,000,000 | CSV | 0.74 s | 0.47 s | 0.16 s | 1.36 s |
| 1,000,000 | Parquet | 0.71 s | 0.44 s | 0.18 s | 1.33 s |

A later run, at a load average of 77, took 1.47, 1.17, 2.12 and 1.82 s. On 2 threads the CSV files took 2.0 and 2.9 s.

The first version took 110 s of CPU for the benchmark's twelve runs, and this one 46 s. The machine's load also fell between them, so these are rough:

| Change | CPU before | After |
| --- | --- | --- |
| Sort the rows by patient once, so that no aggregate misses the cache | 32 s | 7 s |
| Compare text through its dictionary | 15 s | 5 s |
| Skip the quote checks of rows without quotes, and presize the columns | 10.5 s | 3.7 s |

Copying a batch's cells by column saved a quarter of the CPU on a wide file, and no time: one goroutine splits the lines. A 252 MB export with
51 columns takes it 1.4 s or more. A real agent needed 2.6 s for that file on 6 threads, with the ledger's lookup of 704,070 tokens. Splitting in
parallel needs to know where quoted cells end, and was left out.

### With the lookup

The benchmark now reads a file, and looks the tokens up in a real ledger with the account on, as a hospital's first study does. It leaves out the wait for the
[load time](fixed-load-time.md). These are three alternating runs of `-benchtime 1x` on 8 threads of an idle 32-core AMD EPYC virtual machine, in seconds:

| Patients | Format | Before | After | Lookup, after |
| --- | --- | --- | --- | --- |
| 250,000 | CSV | 1.58, 1.67, 1.72 | 1.34, 1.37, 1.30 | 0.16 to 0.17 |
| 250,000 | Parquet | 1.16, 1.05, 1.27 | 1.17, 1.11, 1.15 | 0.16 to 0.18 |
| 1,000,000 | CSV | 3.24, 2.76, 2.50 | 2.70, 2.07, 2.21 | 0.64 to 0.73 |
| 1,000,000 | Parquet | 2.32, 2.26, 2.27 | 1.98, 2.24, 2.11 | 0.62 to 0.75 |

**A million rows of a million distinct patients miss the goal of 2 s.** Two groups of changes lie between the columns, and no change was timed alone. In reading, one goroutine splits
lines while another checks the rows, and the map of tokens is presized: the medians for CSV fell by 0.32 s and 0.42 s. In the lookup, the account hashes tokens in parallel and presizes
its map: 0.11 s for a million patients. Both columns sort the tokens, and neither has the earlier binary search for each row.

The lookup cannot overlap the reading, because its time would show the reading's. What remains serial is the line split, the account's map and a sort of the patients' indexes.

## Tables

CSV goes through the reader of token files, which already knew titles, delimiters and stray quotes. Of 74 variants of one export, none was misread.
The refusals were of ambiguous dates and numbers, which have a flag, and of cells with units or brackets and rows of totals. One wrong guess: a number's point
seemed a safe default, but in a file with semicolons `1.234` may be a thousand times that, and is now refused until the mark is declared.

## Left out

`additive = true`, for sums to which all of a patient's hospitals add. It needs an enforced bound on a patient's hospitals, and a second assignment rule in the aggregator.
