# What the fixes after the speed work cost

The speed work ended with a doubt: `consortium.json` passed only one of three runs, and the periodic collapse of huge pages was a suspect. We removed that, fixed further bugs, and alternated with version 4 again.
785954f9 passed three runs of three, with 1.40, 1.43 and 1.56 CPU s a round against 1.75, 1.75 and 1.70. Its transactions had a p99 of 71, 88 and 95 ms, against 89, 91 and 312.

After the last fixes, 5727b01a took 0.80 of version 4's CPU time by the medians, against 0.82 before, so they show no cost either. [Performance](../docs/performance.md#the-consortium) has those runs.
Its first run failed, with a p99 of 152 ms for transactions at 0.2% steal time. We did not find the cause. Version 4 missed that limit in two runs of the same series.

The earlier series, on a busier host, follows. A value in parentheses is from a run that was invalid for the generator's lag.

| Three runs each | Version 4 | 06b7d517 | With `--fixed-send-times` |
| --- | --- | --- | --- |
| Passed | None | The third | The third |
| Steal time, % | (32), 0, 0 | 0.2, (26), 0.1 | 4.6, 0.8, 1.5 |
| A round, p50, s | (20.7), 18.1, 18.1 | 9.2, (11.5), 9.2 | 10.5, 10.5, 10.5 |
| Survivors of 64, mean | (59.0), 61.65, 61.65 | 61.65 in each | 61.65 in each |
| Overhead, p99, s | (24.1), 0.86, 0.51 | **1.05**, (4.9), 0.46 | **1.58, 1.64**, 0.73 |
| Direct transactions, p99, ms | (10,581), **275, 101** | **183**, (3,381), 65 | **188, 274**, 92 |
| Service CPU a round, s | (2.35), 1.62, 1.64 | 1.36, (1.99), 1.36 | 1.55, 1.33, 1.41 |

Relative to version 4 in the same series, the CPU time was 0.83 then, and is 0.82 now by the medians. So the fixes show no cost. The two series ran on different hosts, so they do not show that the collapse caused the earlier failures.

## The simulation's seeds

All nine replication workloads ran seeds 1 to 100,000, at de642cb6 but for seeds 6,501 to 10,000, which ran at 785954f9. [One seed failed](bugs/reopened-transfer-omits-snapshot-keys.md), which ended its batch of 50 in that workload.
After the fix, the whole range passed at 75481c38, with 2.4 million snapshots installed.
