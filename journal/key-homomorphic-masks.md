# Key-homomorphic masks

## Problem

With pairwise masks, the aggregator of a 2,000-client round expands about 3,400 masks: one for each survivor, and one for each
edge to a dropped client. At 1M parameters that takes 0.33 s of CPU, about as much as the limit for all of its other work.

## The prototype

`experiments/rlwe` masks a vector with `a·s` in a ring of dimension 2,048 modulo 2³² − 12,287, where `a` is public and `s` is the
client's key. The privacy noise serves as the Ring-LWE error. Masks then add up to the mask of the summed keys, so the aggregator
removes one mask, and clients need no neighbors.

A key is the sum of one expanded seed for each set of f trustees, and every trustee outside that set receives the seed. Trustees add
the survivors' expansions, publish the hashes of those sums before the commit, and reveal the sums after it. The prototype has no
signatures, survivor checks or key exchange.

## Results

Sums were exact for 2,000 clients and 1M parameters, with 5% dropout, f absent trustees and f lying ones. The times are medians of
five runs on one core, with 1,900 survivors and seven trustees.

    GOEXPERIMENT=simd go test ./experiments/rlwe -full-size -bench . -count 5 -cpu 1

| Step | Kernels | Pairwise, ms | Ring-LWE, ms |
| --- | --- | --- | --- |
| A client masks 1M parameters | AVX-512 | 1.6 | 2.1 |
| | Portable | 17 | 13 |
| All trustees and the unmasking, 1M parameters | AVX-512 | 380 | 201 |
| | Portable | 3,774 | 1,060 |
| The same, 100,000 parameters | AVX-512 | 88 | 199 |
| | Portable | 366 | 1,049 |

Nearly all of the Ring-LWE time is the trustees', which does not depend on the model's size. It grows with the number of sets of
trustees, as do a client's sealed seeds and their hashes: 0.4, 2.5, 17 and 126 kB for 4, 7, 10 and 13 trustees.

## Decision

We kept pairwise masks.

- The gain is 0.18 s for a 4 MB round, and a 400 kB round loses 0.11 s.
- The secrecy argument, a reduction to Hint-MLWE, does not cover an operator that picks the survivors after it has seen the uploads.
  The threat model allows that operator.
- The mask is linear in the key, so a trustee can choose a key error that vanishes at the check coordinates.
  `TestCheckCoordinatesAloneAcceptIncorrectSum` constructs one. The prototype therefore needs the vote on hashes.

A third option masks once for each hospital, at its relay, for an estimated 12 ms a round. It makes relays mandatory, and shows
them their clients' updates.
