# A quote in a free-text column hid rows of a token file

Found by a model tester. One cell `"no research" by phone` in an unescaped export left 99 of 100 patients admitted after a withdrawal, with exit code 0.

**Cause.** With `LazyQuotes`, encoding/csv continues such a cell over later cells and rows. The guard against that missed unpadded base64, and the first line
of the cell.

**Fix.** `rowReader` ends a cell at the first delimiter after paired quotes, which reads RFC 4180 and unescaped exports alike. Refusing every row that needs
`LazyQuotes` would have refused ordinary database exports. A quote that encloses a token, or is never closed, is refused. The property test found one more
form: the second token follows the closing quote.

**Cost.** An unclosed quote in the last row is now refused. An unquoted decimal comma and two unpaired quotes in one row can form a complete, valid RFC 4180 row, which
is read as such.

**Test.** `TestScanReadsEveryRowOrRefusesFile`, and `FuzzReadRow` against encoding/csv.
