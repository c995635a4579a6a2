# A researcher's ± was too low for an uneven roster

Found by a model that read the documents.

- **How it showed:** It was 15% low if one hospital had a quarter of the clients, and several times too low if one had most.
- **Cause:** To hide the roster, it assumed one client at each hospital.
- **Fix:** The estimate is multiplied by the nearest power of √2, so it is always within 19%. An exact value would reveal the roster.
- **Cost:** A researcher learns the noise's variance within a factor of 2, as from the weights.
- **Test:** `TestResearchersNoiseFollowsAnUnevenRosterInCoarseSteps`.
