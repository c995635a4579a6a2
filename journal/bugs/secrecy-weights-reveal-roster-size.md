# A model's weights revealed the roster's size

Found by a model tester.

- **How it showed:** Exactly one roster size from 3 to 200 reproduced the float32 weights of a model of 15 parameters.
- **Cause:** The decoded sum lay on a lattice whose step depends on the roster.
- **Fix:** Before the inverse rotation, the aggregator adds a uniform value within half a unit to each coordinate. That fills the lattice's cells,
  for every divisor. The values come from the attempt's seed, which researchers lack, so every aggregator of this version computes the same bits.
- **Cost:** At most 0.04% more variance, and one random number for each parameter. The last bits differ from those of version 2's aggregators.
- **Test:** `TestWeightsDoNotDetermineRosterSize`.
