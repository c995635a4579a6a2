# A restarted program repeated its first round's dropout masks

Found by a model tester. A seeded program that ran once for each round gave two steps a correlation of 0.94.

**Cause.** Each round's key was the next draw of a generator that started with the process.

**Fix.** The key is a hash of the seed, the round and the attempt. We first added the study's name, but a seeded program could then not repeat its draws in a second study, as when
two settings are compared.

**Test.** `test_restarted_program_continues_with_new_masks`.
