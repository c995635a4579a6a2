# A line break in a header's cell made an import drop prior spend

Found by a model tester. The import exited with 0, and the patient had no spend.

**Cause.** The header was one physical line, so the start of a quoted cell was skipped as a title.

**Fix.** The header includes every line of its quoted cells.

**Test.** `TestHeaderCellMayHaveLineBreaks`.
