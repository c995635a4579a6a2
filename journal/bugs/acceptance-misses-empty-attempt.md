# The acceptance check reported a Python client that had no patients

Found by the acceptance check, at seed 21: "python round 1 has 4 survivors, of whom 3 trained". Every balance was right.

**Cause.** An agent joined before its account had looked up its patients' policies, named nobody, and sent only noise, as it should.
`acceptance/trainer.py` recorded only patients, so that attempt left no event.

**Fix.** The program records an attempt without patients. Every survivor still needs a recorded attempt, and `rounds` still compares the
recorded patients with `charged_count`. `python` requires that each client has patients in some charged round.

**Test.** `test_each_interface_records_each_trained_patient_once`, in which one hospital's patients have withdrawn, and `TestEachCheckReportsItsDefects`.
