# Declaring the column `NEUT%` read the undeclared `NEUT#`

- **Found by:** a model tester.
- **How it showed:** A study's mean was 4.2 instead of 60, from a column that the hospital had not released.
- **Cause:** The registration kept only the study's name for the column, `neut`, which has no unit. Headings match with their units, so that name matched the other column.
- **Fix:** The registration keeps the declared heading whenever the name would not match it. A percent sign becomes `percent` in the name, so both columns can be declared.
- **Tests:** `statistics.txtar`
