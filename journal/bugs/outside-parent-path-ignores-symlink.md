# A path with `..` ignored symbolic links

Found by a model tester. One configuration opened a second, empty account when it was reached through a link.

**Cause.** `filepath.Join` and `filepath.Abs` remove `..` without reading the file system.

**Fix.** `config.ResolvePath` follows the link first, for every path of a configuration. The `initial_weights` of a study is left to the kernel.

**Cost.** A process that was always started through such a link now opens the directory that `ls` shows.

**Test.** `TestParentOfSymbolicLinkIsThatOfItsTarget`.
