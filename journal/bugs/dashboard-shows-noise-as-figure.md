# The dashboard showed pure noise as a figure

- **Found by:** a model tester, with 240 patients and an evaluation noise of 100.
- **How it showed:** A study's page printed and charted "AUROC 1" and "Loss -3.18" where `study results` said "unknown".
- **Cause:** The rule for "unknown" was a method of the command line's own type.
- **Fix:** `evaluation.Figure.IsUnknown` serves both. The server sends no value for such a point, so the page can neither print nor chart it.
- **Tests:** `TestPageInBrowser`
