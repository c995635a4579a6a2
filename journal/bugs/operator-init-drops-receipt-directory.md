# Repeating `pomona init` deleted edited settings

Found by a model tester. `admin.toml` lost `receipt_directory`, so a later withdrawal's receipt went elsewhere, and a restore undid the
withdrawal.

**Cause.** Each run generated every configuration from nothing.

**Fix.** A three-way merge by line: `init` generates the file for the previous inventory and for the new one, and applies only that
difference. Decoding and encoding the file would have been simpler, but loses comments.

**Cost.** An address list that was edited by hand is not updated. `init` prints the line that it would have written.

**Test.** `TestRepeatedInitKeepsEditedSettings`.
