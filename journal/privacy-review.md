# Review of the privacy and cryptographic code

The reviewer was a language model that had not written the code. This is one reading with tests, not a proof or an
external audit.

## Scope

The question was whether the true privacy loss can exceed the charge, or a party can learn more than one noised sum.

Read line by line: `privacy`, `noise`, `encoding`, `evaluation`, `secagg`, `trustee`, `agent`, `daemon`, `approval`,
`client/` and the Python package. Read in part: the masks and conversions of `kernel` and its portable ziggurat; the
aggregator's join, assignment, upload, commit and release; the relay's joins and sums; the ledger's costs, commit and
redaction; the audit verifier and receipts. Not read: the Hadamard kernels and the vectorized ziggurat. The papers' texts
were not available, so the formulas were checked against the derivations in `docs/privacy-officer/privacy.md`.

## Findings

The first four were each confirmed by a test that failed before the fix.

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | The agent recycled a vector once the server said that it had added it. A server can answer before reading, and the transport may then still be reading while the next `Seal` writes an update without noise or masks into that memory. The test shows the stale access with a mock transport; the race was not reproduced on a socket. | A request's body loses its access to the vector when the request ends, whatever the answer. | `TestRequestBodyCannotReadRecycledVector` |
| 2 | In Python, one huge or non-finite gradient switched its whole batch to float64 norms, and a sample of 26,215 switched everyone. The error bound assumed that the others' norms stay the same. At `clip_norm` 1e-20, one patient moved a sum of 64 by 57 clip norms. At ordinary clip norms the difference is rounding. | A norm's precision depends only on that patient's gradient. | `test_extreme_patient_moves_sum_by_at_most_clip_norm`, `test_removing_one_of_many_patients_moves_sum_by_target_norm` |
| 3 | One label out of range ended `train_model`. The operator saw the client vanish, in the round in which that patient was sampled. | That patient counts as zero. | `test_patient_whose_rows_raise_counts_as_zero` |
| 4 | Without `vmap`, a model that writes to its weights, as `nn.Embedding` does with `max_norm`, passed state from one patient to the next. | Each call gets copies of the trained weights, as it did of the buffers. | `test_state_reaches_neither_the_next_patient_nor_the_caller` |
| 5 | The default, `vectorize=True`, had a documented effect outside the accounting. Confirmed by the measurement below, not by a test. | A batch's size and a patient's position do not depend on other patients. | `test_sum_matches_plain_loop_and_bounds_each_patient` |
| 6 | Through the API, `max_dropout` and Adam's betas could not be 0, and study files stored 0 as the smallest float64. | The fields are `optional`. | `TestExplicitZeroIsNotReplacedByDefault` |

### Batched gradients

My first comparison, a batch of 84 against the same patients in a batch of 83, found no difference. A patient who moved
from a batch of 84 to one of their own did change, by up to 3e-7 of the gradient's norm. That alone fits in the clipping
margin, but a rounding change at a ReLU's threshold has no such bound.

| Microseconds of CPU for each patient (500 patients, about 100,000 parameters, three runs on a loaded machine) | Batched | Alone |
| --- | --- | --- |
| Dense | 223 to 236 | 966 to 982 |
| Convolutional | 737 to 839 | 2,099 to 2,847 |

A client with 1,500 patients then needs 1.5 to 4.3 s of a 15 s window, so computing each alone was the first fix. A
[fixed position in padded batches](python-linear-gradients.md#fixed-positions) replaced it as the default.

## Would a test notice?

I disabled or weakened 35 guards, one at a time: masking once, the roster proof, seed and key bindings, each trustee check,
the signing log, overlapping and late uploads, duplicate patients, the send time, the terms of Δ and σ, the cost margin,
and the commit's noise multiplier. The tests of the guard's package, or of `trustee`, caught 30.

| Change that passed | Now |
| --- | --- |
| A pairwise seed ignores the context | `TestPairSeedDiffersBetweenAttempts` |
| The agent halves σ; leaves the last coordinate without noise; recycles an accumulator without clearing it | `TestEachUpdateHasItsOwnSumAndFullNoise`. The pool may drop an accumulator, so only the tests of `quantization` catch the third in every run: each checks that `Encode` leaves it empty. |
| The agent derives the clamp from the sampled count instead of the admitted one | Still untested in `agent`: its test model is too small for the clamp to bind. The code is right. |

## Checked without a finding

- Costs round up and capacities down, and Δ covers clipping, rounding, rotation and the count. Evaluation vectors pass
  through the same clipping.
- A commit computed from a stale list of policies charges the reserved cost for the missing ones.
- Noise and coins come from a fresh key in each call. A resend, through a relay or not, repeats the same bytes, and an
  upload that overlaps the sum is discarded whole.
- Each patient is in one client's mask, and the uncharged set is exactly the dropped clients' masks.
- Clients and trustees derive the parameters themselves. Each GCM key with a zero nonce seals one plaintext.
- Outcomes, studies and receipts reach a researcher without counts. A search of the log calls found no token, seed or
  sample.

## What remains

- A Go trainer or a hand-written Python loop that fails on one patient, and any trainer that one patient makes late, still
  loses the client's whole sum. The library cannot see inside the trainer.
- A researcher learns one bit about the cohort from "the cohort exceeds max_cohort_size", and the noise stated with an
  evaluation depends on the roster's size and its largest hospital. Neither depends on a patient's records.
- The ledger takes the aggregator's word for a commit's noise multiplier and uncharged patients, as the threat model says.
