# State behind a namespace package or a protocol was not undone

Found by a model tester. A function in a directory without `__init__.py`, and a method of a subclass of `typing.Protocol`, each kept a running maximum in a global variable. One patient moved
a sum by 297 clip norms. An attribute that a call added to a module also stayed.

**Cause.** A module without `__file__` was not taken for the program's. A protocol's metaclass is of `typing`, whose instances the graph leaves out, so it left out the class too. Only existing attributes were saved.

**Fix.** A module without a file is classified by its directories, and no class is left out for its metaclass. Every attribute that the functions assign is saved for each module, also as missing.

**Test.** `test_state_of_a_namespace_package_is_restored`, `test_attribute_that_a_call_adds_to_a_module_is_removed` and `test_state_that_only_a_patient_reaches_is_restored`.
