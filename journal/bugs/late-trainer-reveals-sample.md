# The next roster showed that a slow patient was sampled

Found by a model tester. With one slow patient, the operator read every secret coin of that patient from the survivor counts.

**Cause.** The agent joined nothing until a late trainer had returned. So the fixed schedule hid lateness in one round, and the next roster
published it, with no noise and no charge.

**Fix.** With a secret sample the agent keeps joining, and uploads noise. It waits for the trainer only once the noised counts of two charged
rounds show the stall, or one call has outlasted five attempts. The daemon waits only for a program's first `next`.

**Cost.** A suspended program is charged for two rounds instead of one, and for up to five if its sample is small. A stall of five attempts is
still visible, as a crash is. Without that limit, a small sample would be charged until the study ends.

**No rule can hide a stall.** An agent must stop charging for a stalled trainer within a few rounds, and must keep joining for a healthy one. So the
rosters distinguish the two with a probability near 1, whatever noise the rule has. Likewise an agent must leave over its trainer's dropouts and
outlast the network's. Only keeping one patient from stalling or failing the trainer makes that safe, which `AddGradients` and `train_model`
do except for a [blocked read](python-blocked-read-loses-sum.md).

**Tests.** `testLateProgram` and `TestStalledTrainerJoinsUntilNoisedCountsShowIt`. `TestLongStallIsVisibleWithoutNoise` and
`TestLeavingRevealsCauseOfDropouts` show what remains.
