# `pip install --upgrade` kept the earlier package

Found by a model tester. pip exited with 0 and installed nothing, so a hospital kept the bugs that the release had fixed.

**Cause.** Every release's wheel had the version 0.1.0.

**Fix.** The version is `pomona.__version__`, and starts with the cluster version. The agent logs a program with an earlier protocol.

**Test.** `test_package_version_follows_the_release`.
