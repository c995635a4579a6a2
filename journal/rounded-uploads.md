# Uploads in 16 bits

## Problem

A round of `consortium.json` uploaded 61 vectors of 4 MB, and stored their masked sum on five replicas. [Tuning the transfers](vector-transfers.md) had
ended at a flat profile: their cost is proportional to their bytes. But σ is about 2²² in that workload, so 16 of a coordinate's 32 bits are far below the noise.

## Design

A client encodes, noises and masks as before, and then rounds each masked word y to a multiple of 2^d, ties to even. It uploads the high 32 − d bits.
Sums of such words have zero low bits, so relays and the aggregator add them exactly at that width. The aggregator appends the zeros and removes the full masks:

    Σ round(yᵢ) − masks = Σ (updateᵢ + noiseᵢ) + Σ eᵢ,   where eᵢ = round(yᵢ) − yᵢ

There is one rounding for each client, and every later step is exact. So the sum does not depend on which relay added what, or on whether an upload fell back to the aggregator.

## Why secrecy and the accounting are unchanged

Let V be everything that some coalition sees in the protocol with whole uploads: the words yᵢ that reach it, the context, the sealed shares and the revealed seeds. Let V′ be the same with rounded uploads.

1. **V′ is a function of V.** Rounding is deterministic, and its inputs are yᵢ and the public width. Every other message of a client is computed as before, and none depends on the width.
   A relay's rounded sum is a function of its clients' whole uploads rather than of its whole sum. The threat model already lets the aggregator see every single upload, since clients may bypass their relay.
2. **So is every output.** The unmasked sum above is computed from the rounded uploads and the revealed seeds, which are the same seeds as before. The model and the noise check follow from that sum.
3. **V reveals only one noised sum,** by the existing argument, and that sum is differentially private at the charged cost. Post-processing preserves both statements.
   The rounding errors are not independent of the uploads, and need not be: the proof never treats them as noise. No parameter of the mechanism (G, Δ, σ, h) changes, and neither does a cost.
4. **A dishonest aggregator gains nothing from choosing the width,** even a different one for each client. It could have asked for 32 bits and rounded them itself. A session still masks once, and its retries send the same bytes.
   That is why the width is not in the context, and why neither agents nor trustees verify it. The aggregator can damage accuracy with too narrow a width, but it can already release any weights.
5. **The check coordinates are not rounded,** so a wrong seed still passes with probability 2⁻¹²⁸.
6. **The rounding's duration does not depend on the data.** It has no branch, and reads only masked words.

The order matters. Rounding the noised update before masking would also be post-processing of one client's vector, but not of the sum. The analysis adds up the noise of h clients, and a client's own noise covers only 1/h of the variance.
Rounding each client's vector would need a new bound for the sum of rounded Gaussians, and masks of a smaller modulus, which an agent of version 3 cannot compute.

`TestRoundedUploadIsFunctionOfWholeUpload` checks step 1 on the one function that rounds, `Masker.MaskBlock`.

Researchers must not learn the roster's size from the lattice on which a sum lies, which is why the decoder adds dither. Rounding adds no coarser lattice: the masks are removed at full width, so the low bits of the result are those of a uniform mask.

## Accuracy

The self mask makes yᵢ uniform, so eᵢ has mean 0 and variance (4^d + 2)/12, whatever the update is. Self masks are independent, so the errors are too.
Each survivor adds that variance and σ². **Their ratio is the same for any number of survivors,** including the fewest that a round accepts. So the width depends on σ alone: 16 bits from σ = 423,034, and 24 from 1,653.

The range of the sum reserves 8 standard deviations of noise. With 0.2% more variance that is 7.992, and the bound on a coordinate's wrapping rises from 2.5 × 10⁻¹⁴ to 2.7 × 10⁻¹⁴.

**Ties must go to even.** The first design added half a unit and truncated. That has a mean error of 1/2, which looks negligible. But it is the same in every coordinate, and the inverse Hadamard transform
gathers a constant vector into a few coordinates. By calculation, with 2,000 clients, 1M parameters and σ at the threshold of 24 bits, one parameter would be off by about 9 standard deviations of its noise in every round.

Evaluation rounds keep 32 bits. Their vectors are short, so there is nothing to gain, and their intervals then stay exact.

Repeats of the same study on a cluster of four agents, with ee6f6cdb, and with cc92073d, which also has models as steps. Noise cannot be seeded.

| Data and optimizer | ee6f6cdb | cc92073d |
| --- | --- | --- |
| Heart, SGD: mean accuracy of six seeds, and its range | 0.813 (0.800 to 0.821) | 0.814 (0.802 to 0.830) |
| Heart, Adam | 0.833 (0.813 to 0.862) | 0.833 (0.822 to 0.839) |
| Diabetes, SGD: AUROC of four repeats | 0.5970, 0.5972, 0.5967, 0.5965 | 0.5973, 0.5966, 0.5970, 0.5979 |
| Diabetes, Adam | 0.6150, 0.6167, 0.6143, 0.6146 | 0.6163, 0.6162, 0.6162, 0.6146 |

Heart is the first entry of `examples/heart_settings.json`, with a learning rate of 0.2 for Adam. Its model is too small for steps. Diabetes is readmission within 30 days, from each
patient's first encounter: 20,000 patients train and 14,000 test a network of 4,609 parameters, for 8 rounds at noise multiplier 6. Those settings were not tuned.
By calculation both studies upload 16 bits; the runs did not record the width.

## Gain

A round of a cut-down `consortium.json` uploads 124 MB, where 61 whole vectors have 244. For an update of 1M parameters, a relay takes 3.4 to 3.8 ms with this change alone. Version 3 took 5.5 to 5.7, a minute earlier at the same load.
[The other figures](round-cpu.md) include later changes.

## Options

| Option | Result |
| --- | --- |
| The width in the context | Agents and trustees of version 3 could not parse it. It would protect nothing, by step 4. |
| The aggregator rounds a whole upload itself, so that the sum stays narrow | Secrecy holds. But the client would not know its own rounding error, so it could no longer verify `sum_sha256`, and the benchmark's check 7 would not be exact. A sum with a whole upload stays 32 bits wide instead. |
| Receivers always keep a 32-bit sum | Simpler, but each addition would move 10 MB instead of 6, and the sum would need another pass before it is sent. |
| Widths between the multiples of 8 | At first rejected, because every addition seemed to need bit-level unpacking. [Built later](#below-16-bits). |
| Pairwise masks of 16 bits, which would halve a client's AES | **Unsafe.** The low bits would carry only the self mask, which is revealed. The aggregator would learn the sum of separately rounded vectors, which is not a function of the noised sum. |
| A new field for the stored sum's width | Not needed: the length and the study's parameter count determine it. So no command or record of the ledger changed. |

## Below 16 bits

With 16 bits a round of `consortium.json` still had 234 MB of WAN traffic, against a goal of 220. Its σ allows 13 bits under the same bound of 0.2%, and the argument above holds for any width.

The objection was the cost of unpacking. But a layout need not keep a value's bits together. A group is 16 rows of 16 lanes of 16 bits. At 13 bits, thirteen rows are sent, and
their three low bits carry the other three rows, one bit in each row. No value leaves its lane, so two uploads are added as they are: an ordinary addition of the high bits, and a ripple-carry
adder down the rows for the low ones. Relays and the aggregator therefore treat 12 to 15 like any other width, and the ledger stores the narrow sum.

| 1M coordinates of 13 bits, in the cache, with AVX2 | ms |
| --- | --- |
| Narrowing, once for each client | 0.18 |
| Adding, once for each upload | 0.09 |
| Widening, once a round, without vector instructions | 0.95 |

Packing only for the wire, with sums in 16 bits, was the alternative. It would have cost a pass for each upload, and a relay would have had to track whether its sum can be packed again.

The price is accuracy within the stated bound. The consortium's rounding adds up to 0.2% to the noise's variance, where 16 bits added 0.003%. The accuracy runs on this page were not repeated.

## Mixed versions

The aggregator announces the width in `JoinResponse`. An agent of version 3 ignores the field, and an aggregator of version 3 leaves it zero, which means 32.
A relay of version 3 would pass the field on and then refuse the shorter body, so the aggregator omits it for such a caller. An aggregator of version 3 may take over a
committed round, so the ledger widens the stored sum for it.

`Trace.Noised` now includes the rounding error, and `Trace.Masked` is still what is uploaded. So a program that adds up the survivors' `Noised` still gets the hash that the ledger records.
The benchmark subtracts the new `Trace.RoundingError` before it tests the noise, and bounds that error separately. Its expected sum involves no mask and none of the code that packs, adds or unmasks.

## A model tester's review

A model tester who wrote none of this checked the argument against the code, together with that of [model steps](model-steps.md). **Verdict: secrecy and the accounting are unchanged.**
This is a review with tests on real processes, not a proof.

| Question | Finding |
| --- | --- |
| Is the rounding only after masking? | Yes. `maskSum` encodes, noises and calls `MaskBlock`, which adds every mask before it rounds. The rounding error goes only to a local observer. |
| Can one client send two widths? | No. An update's width is fixed at its join, it is sealed once, and a retry or a fallback sends the same bytes. Two widths of one masked vector would still be functions of the whole upload. |
| Through a relay? | It only widens and adds, which are exact. The aggregator discards a sum that repeats a contributor. |
| Wraparound | A word that rounds up to 2³² becomes 0, which is exact modulo 2³². The error is sub-Gaussian with its own variance, so the bound above holds. A wrapped sum would cost accuracy, not privacy. |
| The aggregator's choice of width | A client accepts only 16, 24 or 32. The width enters no parameter of the noise, no seed and no charge. |
| Is a step post-processing? | Yes, of the sum, the earlier version and state, the context and the number of survivors. The exact patient count is no input. |
| Evaluation intervals | An evaluation's uploads have 32 bits, and it measures exactly the weights that it releases. |

One statement needs a caveat. Steps put the difference of two versions on a lattice, and a researcher can read its scale: we read 0.01013 where the noise's deviation was 0.0678.
With a fixed divisor, that shows the ratio of the survivors to h to 1 or 2%, whatever the signal. The spread of a pure noise step shows that ratio to 2% with 5,000 parameters, and to 0.14% with 1M.
So it stays within the threat model's "roughly how many clients took part", but the dither does not hide it.

### Accuracy

Four hospitals trained networks with one hidden layer on a local cluster, with each release's own binary and Python package. Every repeat had the same initial weights and new noise.
At these settings the uploads have 16 bits, and a step was about 4 kB of an 18 kB model. The figures are means, with the standard deviation of the repeats.

| Data | Optimizer | Repeats of each | Version 3 | Version 4 | Difference, with its standard error |
| --- | --- | --- | --- | --- | --- |
| Heart, accuracy | SGD, rate 1 | 30 | 0.8076 ± 0.0092 | 0.8081 ± 0.0073 | +0.0005 ± 0.0021 |
| | Adam, rate 0.01 | 30 | 0.8302 ± 0.0105 | 0.8319 ± 0.0080 | +0.0017 ± 0.0024 |
| Diabetes, AUROC | SGD, rate 0.5, momentum 0.5 | 12 | 0.6321 ± 0.0012 | 0.6319 ± 0.0014 | −0.0002 ± 0.0005 |
| | Adam, rate 0.005 | 12 | 0.6510 ± 0.0015 | 0.6498 ± 0.0022 | −0.0012 ± 0.0008 |

No difference exceeds the spread of the repeats, or two standard errors.

- **Heart:** the examples' split and fixed scaling; 4,501 parameters, 10 rounds, noise multiplier 4, clip norm 1, divisor 500.
- **Diabetes:** the first encounter of 56,030 patients, 34 features; 4,609 parameters, 12 rounds, noise multiplier 12, clip norm 5. The AUROC weights each held-out patient equally.
  A first try with Adam, without a negative initial bias for the rare label, reached 0.52 with version 3, which would have tested nothing. No other setting was tuned.

### Faults

Each trainer recorded the hash of its weights in every round. In all of these runs, the trainers agreed with each other and with `model download` of both releases, for every retained version:

- agents, relays and Python packages of both releases in one round, and both releases' agents behind one relay; relays that were paused and killed; clients that missed versions;
- six aggregators killed between commit and release, with Adam and 1.2M parameters, of which two successors were of version 3;
- retained and evaluated versions across versions 16 and 32, and a noisy round that went back to an earlier version;
- weights at the limits of float32, and learning rates and divisors of 10⁻³⁰ and 10³⁰;
- a rolling upgrade from version 3, and a restore. After each, the size of Adam's steps continued the series of an undisturbed run.

The last two found bugs outside the rounding: [an emptied evaluation report](bugs/restore-empties-evaluation-report.md), [programs that ended at their agent's upgrade](bugs/upgrade-ends-running-python-program.md),
and [a race at an agent's shutdown](bugs/agent-shutdown-ends-program.md).

### Widths of 12 to 15 bits

Another model tester read the later change to narrower widths. **Verdict: secrecy and the accounting are unchanged.** `MaskBlock` is untouched, and still rounds after every mask. The groups of 256 only rearrange
the rounded bits, so steps 1 to 6 hold for any width. The packing has no branch on a value. The limit of 0.2% selects these widths as it does the others.

Seven clients of four hospitals ran 16 studies of 2 to 131,073 parameters, most of them next to a multiple of 256. Each had four rounds, two with a dropout. In all 64 rounds, the sum of the survivors' `Trace.Noised` had the ledger's
`sum_sha256`, and every client trained on the file that `model download` gave. The uploads had 12, 13, 14, 15, 24 and 32 bits. The step's noise was 46 clip norms with seven survivors and 43 with six, at each narrow width.

Half of the studies had two clients of version 3, of which one shared a new relay with a new client, and a relay of version 3 with two new clients. All took part: those four uploaded 32 bits, and the others narrow vectors.
