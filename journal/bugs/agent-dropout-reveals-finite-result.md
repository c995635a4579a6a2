# A dropout revealed that no patient had a finite result

A client dropped out whenever all of its patients failed or had a result that is not finite. But the service chooses the weights, and weights can overflow for every patient who lacks
some property. The dropout then says, exactly and for free, whether an admitted patient has it, and the aggregator also chooses who is admitted. On a local cluster, one finite gradient
among 50 gave an upload, and none a dropout. Version 3 used only a noised count.

Results that are not finite no longer count, and Python reports them with `add_non_finite`. Errors can depend on the weights too, as when a loss refuses a NaN. So they count only until the
trainer's first upload, which still catches a broken program before a charge. The price is that a database which fails later costs three charged rounds, as in version 3.

Test: `TestWeightsCannotDecideADropout`.
