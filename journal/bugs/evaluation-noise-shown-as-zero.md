# Version 3 showed a new evaluation as exact

An evaluation with intervals left `noise` at 0, and always set `auroc`. So `model list` of version 3 printed "accuracy 0.922 ± 0.000" for an interval of ±0.03, and a program that relied on
an unset `auroc` got a value that was pure noise.

`noise` is now the deviation that the intervals imply, so it still depends only on the released sum. `auroc` is unset if its interval is the whole range.

Test: `TestPlainMetricsShowTheirNoise`.
