# An import's error suggested a flag value that the command line refuses

Found by a model tester. For a blank header below a spend title, the error suggested `--ignore-column ""`, which exits with 2. It also showed `""` for the header `#`.

**Cause.** Names were shown and compared by their letters and digits alone. So ignoring `#` also ignored every unnamed column, and dropped its spend. A last column named `#` counted as a surplus delimiter, so its rows were refused.

**Fix.** A name without letters or digits is shown and compared by its symbols. For a blank name, or one that starts with `--`, the error says to name the column first.
Counting any symbol as a last column's name let `=""` hide a decimal comma, as another model tester found, so only `#` and `%` count there.

**What remains.** A last column such as `№` is still refused. `TestLastColumnMayBeNamedByAnySymbol` is expected to fail.

**Tests.** `TestRemediesForAColumnWithoutLettersAreAccepted`, `TestBlankLastHeaderCellHidesNoDecimalComma` and `TestIgnoredSymbolExemptsOnlyItsOwnColumn`.
