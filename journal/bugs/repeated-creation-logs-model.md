# Each repetition of `study create` wrote the model to the log again

- **Found by:** a model tester, by reading.
- **How it showed:** A repeated creation of a study with a model of 7 chunks logged them all, and they stayed staged until their timeout.
- **Cause:** The node staged the weights and the bundle although it had just read that the study exists, and the group compares only the specification.
- **Fix:** A repetition stages nothing.
- **Limit:** A client sends the start of a model above 8 MiB in parts, before a node knows of the repetition. Those still expire unused.
- **Test:** `TestRepeatedCreationLogsNoWeights`.
