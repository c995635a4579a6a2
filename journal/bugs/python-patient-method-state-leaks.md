# State that only a patient or a cache reached was not undone

Found by model testers. A method of the patient's class kept a running maximum in a global variable, and one patient moved a sum by 300 clip norms. A tensor from the program's
`lru_cache` did the same.

**Cause.** The graph of restored objects started only from the model and the two functions, did not enter a cache, and trusted every installed package.

**Fix.** A call's graph also starts from whatever the patient's copy can share with others: classes, functions, and objects with a copy method of their own. The examples' part is
saved once. A patient who reaches more gets a snapshot of their own, which is reused only if it adds just classes. Copying runs inside the call, and a patient's own generators are seeded.
A cache's entries are [restored](python-cache-miss-empties-cache.md). A worker whose call imports a module of the program ends after that patient. Only the standard library and a
list of named packages are trusted.

**Rejected.**

- One graph with the roots of all real patients. One patient's unsaveable state would then refuse the whole program, and shift the others' seeds.
- Refusing a patient whose class the examples lack. That shows a record without noise.
- Keeping the cache entries that the examples create. A real patient's miss would empty them, and so change what later patients see.
- A new process for every patient. It needs no graph, but each worker copies the model and builds its snapshots before its first call.

**Cost.** A cache that is cold when training starts is refilled in each call. A patient who is a closure costs a snapshot of the whole graph. An unnamed package whose code references an iterator is
refused, as the program's own code is. One of 13 packages that we tried was, for an `itertools.count`, so such a counter now fails only a call that advances it. [Measurements](../patient-outcomes.md#cost).

**Test.** `python/tests/test_patient_state.py`, and `test_neighbors.py`.
