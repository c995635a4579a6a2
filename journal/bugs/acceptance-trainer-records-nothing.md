# The acceptance check missed every patient that `train_model` trained

Found by a model developer. `make acceptance` failed `exactly-once`, `committed`, `merges`, `rounds`, `python` and `accounts`
at seeds 175700785 and 329535636. The ledger seemed to charge about twice the patients that a Python round had trained.

**Cause.** The charges were right. `acceptance/trainer.py` skips the synthetic patients while a global flag is set. Since b4197c5 the
model always runs in a worker process, which is forked while the flag is set and keeps its own copy. So two of the four programs
recorded nothing, and each of the six checks lacked their charges.

**Fix.** The flag is in shared memory. No check, limit or workload has changed.

**Test.** `test_each_interface_records_each_trained_patient_once` runs the program in CI, which does not run the acceptance check.
A copy of the package that trains one patient twice in place of another fails `exactly-once`, `committed`, `rounds` and `accounts`, with
and without `vectorize`.
