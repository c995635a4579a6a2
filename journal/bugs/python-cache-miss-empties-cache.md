# One patient's cache miss emptied a filled cache for the later ones

Found by a model tester, as a regression of [the restoration of caches](python-patient-method-state-leaks.md). With a random projection in the cache, one patient moved a sum by 300 clip norms.
With a table that loads slowly, the hospital dropped out.

**Cause.** A cache that had gained an entry was emptied, and the worker went on without the entries that the program had prepared.

**Fix.** An unbounded cache's dictionary is restored like any other. A bounded one can only be emptied, so a worker that loses prepared entries ends after that patient.

**Rejected.** Deleting a key from a bounded cache's dictionary leaves its result in the cache's linked list, which then grows with every patient. Emptying bounded caches for all patients
would make each call load the table of an `lru_cache(1)`.

**Cost.** A program whose every patient adds to a filled, bounded cache starts a worker for each. The manual says to clear such a cache.

**Test.** `test_warm_cache_keeps_its_entries`.
