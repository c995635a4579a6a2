# Code that no example runs made a hospital drop out

Found by a model tester, as two regressions against version 4. With a global table that only the patient's constructor reads, 642 of 3,000 patients finished in time, and a database
cursor there was refused. With an import in a branch that half of the patients take, 76 of 400 did.

**Cause.** Every method of a patient's class was assumed to run, so whatever it reaches was compared after each call. A call that imports a module ends its worker, because no snapshot has that module.

**Both are open.** Two fixes were undone.

**What failed.** The first fix covered both, and every unused method. It raised an exception before such code ran, and repeated the patient in a worker that had loaded and saved it. A model tester
showed that the exception skips a correct program's own cleanup: a default dtype that stayed changed moved a sum by 293 clip norms, and a held lock blocked later patients. An optional import
that always fails also cost two workers for each patient. And on a busy machine it finished only about 300 of those 400 patients, because a large package's graph is slow to build and compare. It was undone.

The second fix covered only constructors. One that the examples' calls did not use was left out of the snapshots, and a call that used it all the same ended its worker. Another model tester truncated long records with
`dataclasses.replace`, in a branch that the example did not take: 93 of 2,000 patients finished, where 1,982 had before. That is more usual than the table, so it was undone too.
Guarding only a constructor that reaches a large or unsavable object is untried.

**For the import.** Exiting in place of the exception costs a worker for each such patient again. Importing the module in every worker once a patient has needed it would make what its import
changes depend on that patient's record. Importing everything that reachable code names runs optional modules which the program never would.

**Tests.** `test_table_that_only_a_constructor_reads_is_no_state` and `test_import_that_only_patients_reach_costs_one_worker` are expected to fail.
