# A loss that draws for some patients shared one random stream

Found by a model tester. A loss that samples four of a patient's rows let one patient move the sum by 6 clip norms.

**Cause.** The planner looked for draws only at the smallest row count, and a batch called the loss without seeding.

**Fix.** In [the redesign](../python-traced-batches.md), each row count has its own trace, and a call that draws takes the loop, which seeds
each patient's streams.

**Cost.** Those patients are computed one at a time.

**Test.** `test_loss_that_draws_for_some_patients_has_a_stream_for_each`.
