# State in a file or a well-known library can reach another patient's gradient

- **Found by:** a model that compared the manual's stated limits with the known issues.
- **How it shows:** A call stores a value from its patient's records in a file, a native object or a global variable of a well-known library. A later call reads it, so that patient's effect can exceed the clip norm.
- **Cause:** The package [undoes](python-patient-method-state-leaks.md) only changes to the objects that it can reach and save, and trusts the standard library and a list of packages.
- **Open:** A new process for each patient was rejected for its cost, and would not undo a write to a file. The [manual](../../docs/hospital/python.md#limits) leaves this to the review of the code.
- **Test:** `test_state_in_a_file_or_a_trusted_library_reaches_no_other_patient`, expected to fail. Each of six calls returns what the previous one stored, in a file or in NumPy's print options, so the sum is 5,001 instead of 6.
