# `pomona init` gave the operator every party's keys by default

Found by a model tester. The example in the help created all hospitals' and trustees' keys for remote hosts, with no warning.

**Cause.** The absence of `--manifest` selected the mode for tests.

**Fix.** That mode needs `--insecure-test-keys` unless every host is a loopback address, and the example uses `--manifest`.

**Cost.** Scripts that create test deployments on several machines need the flag.

**Test.** `init.txtar`.
