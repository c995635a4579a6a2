# An unquoted comma in a table's first row moved its cells

Found by a model tester. Under the header `token,weight,age`, the first row `TOKEN,70,5,` gave an age of 5. The same row was refused on any later line.

**Cause.** The first row decided whether the writer ends every row with a delimiter, and no later row had to agree.

**Fix.** The first row is refused once another lacks its surplus delimiter.

**Test.** `TestInvalidTablesNameTheLineAndNoValue`, and the export "delimiter after each row".
