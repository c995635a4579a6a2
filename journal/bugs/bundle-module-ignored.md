# A bundle's module was replaced by an inherited one

Found by a model tester, whose bundle had a `statistics.py`. `python train.py` imported that file. Under the runner, the same import
gave the standard library's module without a message, so other code ran than the hospital had reviewed.

**Cause.** A program is a fork of a process that has imported PyTorch, and with it much of the standard library. `import` looks in `sys.modules` first.

**Fix.** The program exits at its start, and names the module to rename. Removing the inherited module instead would leave PyTorch with two modules of one name.

**Test.** `TestSandboxConfinesPrograms/module_that_the_server_has_imported`.
