# A researcher's ± is too low for an uneven roster

Found by a model that read the documents.

- **How it showed:** It was 15% low if one hospital had a quarter of the clients, and several times too low if one had most.
- **Cause:** To hide the roster, it assumed one client at each hospital.
- **Still open:** The real value is a function of the roster, so a figure that follows it reveals the roster. Rounding up in steps of √2 was
  tried: it told 3 clients from 4, which `TestTrainingResults/evaluator` refuses. A bound from the specification alone must allow for all but
  two clients at one hospital, and is about 40 times too high for 2,000 clients. The operator and auditors see the real value.
  Steps above the worst even roster would hide every even one, but still report how much of the roster one hospital has, and the API promises a
  figure that does not depend on the roster. Giving each hospital an equal share of the noise would make the real value nearly independent of the roster.
  That changes the encoding and the accounting that released agents use, and is untried.
- **Test:** `TestResearchersNoiseCoversAnUnevenRoster` is expected to fail.
- **Since version 4,** a new study measures its own noise. An earlier study keeps this figure, and `TestFirstFormatReportsTheTrueLossAndNoise` is the expected failure.
