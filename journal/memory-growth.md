# What grows in memory under the consortium's load

## Problem

In 20 minutes of `consortium.json`, the service's memory kept growing, by 0.9 GiB on five ledger nodes. The soak is too light to show that.

## Method

A smaller `consortium.json` ran on 8 cores of a busy machine, with three ledger nodes: 1.4M patients, 500 transactions a second, and 30 studies with
300,000 patients, 5,000 parameters, a noise multiplier of 1,000 and a period of 8 s. Each study passed 300 rounds, so statements folded.
The build was 22b97185, patched to collect garbage and write a heap profile every 2 minutes. For the second run, `maxCacheBytes` was also lowered from 296 to 24 MiB.

## Result

| Live heap and resident memory of the three nodes, MiB | Minute 10 | 20 | 30 | 44 | 60 |
| --- | --- | --- | --- | --- | --- |
| Block cache of up to 296 MiB | 555, 1,521 | 490, 1,531 | 606, 1,588 | 630, 1,693 | 707, 1,797 |
| Of up to 24 MiB | 535, 1,542 | 513, 1,546 | 474, 1,529 | 489, 1,540 | |

From minute 18 to 56 of the first run, Pebble's allocations grew by 36 and 56 MB on the two nodes whose profiles we compared. Of the 56, 55 were the block cache.
No other allocation site grew by more than 7 MB. The cache's capacity follows what lookups miss, and the outcomes that they search are kept for good.
With the lower limit, memory was flat.

The aggregators' heaps and the goroutine counts were flat. A trustee grew by 1 MB, in its signing log, which holds at most two generations of 65,536 contexts.

Both runs released every round on time (13,500 and 9,900), without a violation. Both **failed** the limit for direct transactions, with a p99 of 286 and 136 ms.

So a node grows by up to 280 MiB, and five by 1.4 GiB, which covers the growth at full load. **No run at full load has been long enough to reach that limit.**
