# The Python benchmark never started a round

Found by a model reviewer. `python/benchmarks/compare.py` did not end. The forked worker was suspected, wrongly.

**Cause.** Three of its four hospitals named no patient, and since cbb0fe3 such a hospital does not count toward a round. The package logged that reason.

**Fix.** Each of them enrolls one patient. The benchmark was run by hand, and has no test.
