# An evaluation by booleans or numbers had nobody in its groups

- **Found by:** a model tester, before the release.
- **How it showed:** With `group_by = { diagnosed = [false, true], ward = [1, 2] }` and a Python program that passed those values, the evaluation was charged, and its groups of about 1,500 patients had 0 to 64.
- **Cause:** The study file accepts booleans and numbers since it shares that parser with the statistics, and stores them as text. Python compared the program's value with the text. Version 4 refused such a file.
- **Fix:** Python also indexes each declared text by the boolean or number that it spells, and takes the value of a tensor or an array of one element. A second model tester showed that a shape of (1,) and a float32 of 0.1 still matched nothing, so a number's float32 is indexed too. A number that two texts spell is in neither group, and the log counts it.
- **Rejected:** Refusing such values again, because the same `group_by` is valid for statistics.
- **Test:** `test_group_value_matches_its_declared_text_boolean_or_number`
