# A shifted row passed the check for a person's second token

- **Found by:** a model tester.
- **How it showed:** With `--person-column`, the row `TOKEN2,name, birth date,P1,` was read as the person "birth date". Person P1 was enrolled twice, with exit code 0.
- **Cause:** Blank surplus cells are accepted, and only the token and the prior spend had a check of their position.
- **Fix:** A row with surplus or missing cells is refused if the person could be in another cell that is not blank. A join of quoted parts may not pass over that cell either.
- **Cost:** A file that omits blank last cells is now refused if a column with text lies between the token and the person. The message says to write every cell.
- **Tests:** `TestPersonColumnRefusesSeveralTokensForOnePerson`
