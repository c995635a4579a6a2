# No node could start after `restore apply` as root

Found by a model tester. The service's user could not open the files in its own data directory.

**Cause.** Root changed the owner only of what it wrote to the repository.

**Fix.** `restore apply` and `ledger init` give root's new files to the owner of the data directory.

**Cost.** None.

**Test.** `TestApplyAsRootKeepsTheOwnerOfTheDataDirectory`, which needs root.
