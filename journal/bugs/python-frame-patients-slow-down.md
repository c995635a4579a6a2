# Patients who are pandas frames took three to five times as long

Found by a model tester, as a regression of [the restoration of a patient's state](python-patient-method-state-leaks.md).

**Cause.** A frame has a weak reference to itself. Any weak reference counted as state that copies share, so each call took a snapshot of the whole graph.

**Fix.** A weak reference to a part of the patient is ignored if a library's `__deepcopy__` copies that part. A patient who holds a closure, or an object of an unnamed package such as a NetworkX
graph, still costs a snapshot.

**Test.** `test_pandas_patient_needs_no_snapshot_of_its_own`.
