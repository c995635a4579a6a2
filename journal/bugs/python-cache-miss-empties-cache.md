# One patient's cache miss emptied a filled cache for the later ones

Found by a model tester, as a regression of [the restoration of caches](python-patient-method-state-leaks.md). With a random projection in the cache, one patient moved a sum by 300 clip norms.
With a table that loads slowly, the hospital dropped out.

**Cause.** A cache that had gained an entry was emptied, and the worker went on without the entries that the program had prepared.

**Fix.** An unbounded cache's dictionary is restored like any other. A bounded one can only be emptied, so a worker that loses prepared entries ends after that patient.
At first the checks on the examples could empty it in the process that the workers are forked from, which a second model tester found. Such a program is now refused before it joins.

**Rejected.** Deleting a key from a bounded cache's dictionary leaves its result in the cache's linked list, which then grows with every patient. Emptying bounded caches for all patients
would make each call load the table of an `lru_cache(1)`.

**Cost.** A real patient who adds to a filled, bounded cache costs a worker. The changelog has the step for a refused program.

**Test.** `test_warm_cache_keeps_its_entries`, and `test_example_that_would_empty_a_filled_cache_is_refused`.
