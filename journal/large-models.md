# Models of 33 million parameters

## Problem

A study had at most 8,388,608 parameters, because four values were single messages: the initial weights, the masked sum, the release, and the
archived model. With 2²⁵ parameters the weights take 128 MiB, and Adam's state up to 256 MiB, or 384 MiB while versions are averaged.
The new limit must not let one such study delay the small ones, or the transactions of its decision group.

## Options

| Option | Why not |
| --- | --- |
| Larger messages | A node would hold each value two or three times, a retry would repeat all of it, and a call may take 25 s |
| A streaming call | Admission, the memory limiter, hedging and failover all work on unary calls, and a broken stream starts again |
| Large values beside the log | [Rejected before](large-value-transfers.md#not-built). Durability before the command comes free with the log. |
| **Parts, each in a unary call (chosen)** | |

None of the first three was built. The state machine already took a value as chunks of 1 MiB in any order, and refused a command unless it had all of them.
So no command changed. `StageSum` became `StageRoundValue`, and `StageInitialWeights` does the same within a researcher's share.

- A caller sends parts of 2 MiB, two at a time. We did not try other sizes.
- A value expires 30 s after its latest part. A release has two values, so their parts are interleaved, and both end together.
- The caller picks a value's ID, and the node hashes it with the caller's name. Nobody can then write into another's value.
- The node reads staged weights back, one chunk at a time, to check their tensors, values and hash. Their sender could replace a part between that check and
  the command. That breaks only the sender's own study, because every reader verifies the hash.
- A study above the old limit has `format_version` 2, which already keeps it from aggregators of version 3.
- The archive stores a model as objects of 16 MiB. The last has the plain name, so a version exists only once it is whole, and a small model is one object.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| The optimizer works on windows of 16,384 parameters, with the same bytes. Allocation for 1M parameters: SGD; Adam | 9.0 MB; 30.5 MB | 6.0 MB; 15.0 MB |
| `model download` writes ranges to its file. Its memory for 134 MB | At least the file | 66 MB |
| A vector of over 16 MiB has its own share of the upload buffers | One upload filled its hospital's share, and that hospital's small uploads waited | They do not wait |
| Large copies can be interrupted. The longest pause of a collection in a test program, while four goroutines each allocate 120 MB | 805 ms with `slices.Grow`, 336 ms with `slices.Clone` | 25 ms with `make`, 67 ms in parts |

The pauses are the worst of three runs on a heavily loaded machine. Archived models are also no longer compressed: in a profile of `consortium.json`, that took two thirds
of the time for writing them.

The agent and the aggregator still hold whole vectors, because the rotation mixes every coordinate with every other. [The sizing page](../docs/sizing.md#large-models) has their memory.

## `large_models.json`

One run of a2688fef, which precedes the interruptible copies, on the production topology and a quiet machine of 32 cores. It **passed**.

| | |
| --- | --- |
| Rounds on time | 246 of 246 |
| Overhead: p50; p99 | 0.16 s; 3.15 s, against a limit of 6 |
| Transactions' p99: the run; the worst 2 s | 40 ms, against a limit of 100; 83 ms |
| A large round's commit; unmasking; release | 0.32 to 0.53 s; 0.03 to 0.06 s; 0.66 to 0.76 s, and once 1.5 s |

In a large study's second and third rounds, the small studies' overhead stayed near 0.2 s. In its **first** round they waited for up to 3.7 s, and 12 calls of the
auditor timed out. Sixteen simulated hospitals then each download 120 MB, and allocate their vectors, in the process that also has the small studies' clients and the auditor. The transactions come
from another process, and did not slow down. That points to the collector's pauses above, and not to the service. The run was not repeated after that change.

## Wrong guesses

- That only message sizes limited the parameters. The Python trainer's proof of the clipping bound assumed 2²³ of them. With 2²⁵ and 2²¹ patients its worst case is
  1.0007 clip norms, so a trainer of a large model now takes at most 2²⁰ patients. No test would have shown it: we found it by searching for the old limit.
- That entropy coding was the cost of compressing a model. For Gaussian weights the fastest level already stores raw blocks, with or without it.
- Validating a specification built a model of zeros. That was 128 MiB for each parse.
