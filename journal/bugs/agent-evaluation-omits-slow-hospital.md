# The only evaluation omitted a hospital that needs over 2 s

The default training time starts at 2 s and grows after a dropout, separately for training and evaluation. But a round commits without a dropout that `max_dropout` allows, and by default a
study evaluates once. On a local cluster, a hospital that needed 2.5 s trained from round 2 on, and was missing from the results: 11,983 patients of 15,000. The slowest hospital is usually the largest.

An evaluation now gets the whole window unless the hospital declares a time. Sharing the trainer's count would still omit a hospital whose evaluation is slower than its training.

Test: `TestEvaluationGetsTheWholeWindowByDefault`.
