# A line break in a header's cell made an import drop prior spend

Found by a model tester. The import exited with 0, and the patient had no spend.

**Cause.** The header was one physical line, so the start of a quoted cell was skipped as a title.

**Fix.** The header, including the token column's name, has every line of its quoted cells.

Model testers then lost names that were alone on a line above the header, or spanned three rows or merged cells. An export does not
distinguish such a line from a title, so all text above a column now counts as its name, and a cell extends over the blank ones to its right.
If that name suggests spend, a row without prior spend is refused for a nonzero number in the column. A line of one cell does not apply to a
record ID or in a file with `prior_spend`, and "DP study" names no spend. A further tester lost `inf` and `0.4-0.5`. Those count as numbers,
and a file without `prior_spend` is refused for any value below a spend name in a row of several cells. Another lost `exhausted` below a name in the first column,
so that now also holds for a column whose own header is blank, a year or an order. Below any such title, words such as `exhausted`, `spent` and `eps` count as numbers.

**Cost.** A file titled `Privacy budget export` with an `age` column needs `--ignore-column`, or its title removed. So does one with text in its first column, such as `site`,
if delimiters follow the title.

**What remains.** A spend in other words, such as `half`, is dropped from another column below a title, because that has the form of a `site` column. Refusing all text would refuse most titled files.

**Test.** `TestHeaderCellMayHaveLineBreaks`, `TestTokenColumnMayHaveALineBreak`, `TestSpendNameAboveTheHeaderIsRefused`,
`TestSpendNameAloneAboveTheHeaderIsRefused` and `TestScanDropsNoSpendBelowAnyHeader`.
`TestSpendInWordsBelowAYearOrAnOrderIsRefused` and `TestSpendInWordsBelowATitleIsRefused` cover words. `TestSpendInOtherWordsBelowATitleIsRefused` is expected to fail.
