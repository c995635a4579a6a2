# Valid exports with a column of hashes were refused

Found by a model tester. A hashed record number and a two-line address, or a trailing delimiter, blocked a whole file. So did MySQL's `\"` before a comma.

**Cause.** Any second hash in a row counted as another row's token, and a quote after a backslash closed its cell.

**Fix.** A row with several lines is refused if two of them are complete rows with a token. A hash in a row with blank surplus cells is accepted if all rows
have such cells. Given a column of hashes, the property test also found that a literal quote could move a hash into the token's cell, which is now refused.

**Cost.** The parts of `"said "no, never" today"` are joined only if that alone gives the row the header's width, and hides no token.
If every line of a file is two joined rows that differ from `TOKEN,HASH,` in no way, it is read as that.

**Test.** `TestScanAcceptsExportVariants`, `TestScanAcceptsDelimiterBetweenUnescapedInnerQuotes` and `TestScanReadsEveryRowOrRefusesFile`.
