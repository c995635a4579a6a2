# Three more ways to state that was not undone, and a lost submodule

Found by a model tester who reviewed [the previous fix](python-namespace-and-protocol-state-leaks.md). In each of the first three, one patient moved a sum by about 295 clip norms.

| Program | Cause | Fix |
| --- | --- | --- |
| `functools.cache` above `torch.no_grad()` | The wrapped function's code decided whose cache it was. | Only a cache that a trusted module defines under its own name is trusted. |
| `from ..scaling import` inside a function | The import's level was ignored. | Every enclosing package is tried. |
| A singleton's metaclass | A class did not lead to its metaclass. | It does. |
| A submodule that a call imports, with an attribute's name | The previous fix removed it from its package. | A submodule stays bound to its own package. At first any module did, and a model tester passed a record on through `global backend; backend = math`. |

Each review has found further state outside the graph, so the list is unlikely to be complete. A process for each patient would end this class of bug, at the cost that
[the first fix](python-patient-method-state-leaks.md) rejected.

The same review found [two regressions of speed](python-code-that-no-example-runs.md).

**Tests.** `python/tests/test_patient_state.py`.
