# A line break in a header's cell made an import drop prior spend

Found by a model tester. The import exited with 0, and the patient had no spend.

**Cause.** The header was one physical line, so the start of a quoted cell was skipped as a title.

**Fix.** The header includes every line of its quoted cells. After a second tester's finds, so may the token column's name, and an import without `prior_spend`
refuses a row above the header that names spend, also in a cell of several lines or together with the name below it.

**Test.** `TestHeaderCellMayHaveLineBreaks`, `TestTokenColumnMayHaveALineBreak` and `TestSpendNameAboveTheHeaderIsRefused`.

**Open.** A line of one cell is still skipped as a title. A model tester also reports that a name is missed if it spans three rows or merged cells.
No fix has been tried. `TestSpendNameAloneAboveTheHeaderIsRefused` is the expected failure.
