# One seed of the differential test depended on the processor

Found by CI, in `test_compositions_with_default_attention_kernel_match_plain_loop[290]`. Load was not the cause: seed 298 failed in every run on that machine.

**Cause.** One patient's gradient is ill-conditioned in float32. The reference itself is 0.16 clip norms from the float64 result, the batch is 0.13
from it, and they are 0.038 apart. With `MKL_CBWR=COMPATIBLE` they are 5e-8 apart, so only MKL's choice of kernels separates them.
Scaling the queries and the keys as PyTorch's math kernel does changed nothing.

**Fix.** That seed runs in a process with that setting. Its data, assertions and tolerances are unchanged.

**Seed 100051**, with the default attention kernel, is not in CI and fails for the same reason. Patient 11 differs from the loop by 0.040 clip norms,
against a tolerance of 0.004, and every other patient by under 2e-7. Moving each weight to an adjacent float32 moves the loop's own result for that patient
by up to 0.040, in five trials. The loop is 0.008 from float64, and the batch 0.032. With `MKL_CBWR=COMPATIBLE` every patient agrees within 2e-7.
