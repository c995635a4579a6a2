# Code that no example runs made a hospital drop out

Found by a model tester, as two regressions against version 4. With an import in a branch that half of the patients take, 76 of 400 finished in time. With a global table that
only the patient's constructor reads, 642 of 3,000 did, and a database cursor there was refused.

**Cause.** A call that imported a module ended its worker, because no snapshot had that module. Every method of a patient's class was assumed to run, so whatever it reaches was
compared after each call.

**Fix.** One rule covers both: a call is interrupted before it runs code whose state is not saved. That is a new package, a new module of the program, or a method of the examples'
classes that the examples' calls do not use. The patient is repeated from the start in a worker that has loaded exactly what this patient has required, before any call, and has
saved it. The other patients' workers never have it. If that code cannot be saved or loaded, the patient gets a process of their own.

**Rejected.**

- Importing the module in every worker once a patient has needed it. What its import changes would then depend on that patient's record.
- Importing everything that reachable code names. That runs optional modules which the program never would, and misses a computed name.
- Skipping constructors. A call can construct a patient.

**Cost.** Such a patient's call runs twice up to that point, and such a program has twice the workers. With several distinct requirements, each round starts them again. A program whose patients have methods runs its examples
once more at the start. A module that a trusted package imports in a later submodule still ends its worker. The methods of a class that no example has are all state.

**Tests.** `test_import_that_only_patients_reach_costs_one_worker`, `test_table_that_only_a_constructor_reads_is_no_state` and those between and after them in `python/tests/test_patient_state.py`.
