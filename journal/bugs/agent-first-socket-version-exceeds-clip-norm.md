# The socket's first version let one patient remove others

Found by a model tester who checked the [timing rules](../fixed-send-time.md). A program of that version has a timer for each call, and the agent took whoever it had not reported as
failed. So one slow patient could move the sum by many clip norms.

**Fix.** The agent refuses that version at `open`, and says to upgrade the Python package. Its code is deleted. A program with version 3's package stops when its agent is upgraded.

**Test.** `TestDaemon`'s invalid requests.
