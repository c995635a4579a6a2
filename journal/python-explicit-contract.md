# One declared function of a patient, instead of guesses

This replaces the timing and the row handling of [python-preflight.md](python-preflight.md) and [python-traced-batches.md](python-traced-batches.md).
The tracer, the allowlist, the clipping and the restoration of state stay.

## Problem

At commit 54517a6, the README had 17 known issues of the Python package, many of them silently wrong. About half of the last fixes had
caused a regression. Model testers then found three more: a sorted pandas column trained withdrawn patients' rows, class weights canceled,
and a Cox loss was charged for pure noise.

None was in the batching engine. `train_model` took a model, rows and a loss function, and had to infer the rest: how the outputs of rows
of different shapes join, which tensor holds the logits, which label means "none", and how long a round would take. Twelve modules did
that. Each inference was right for the programs that had been tried, and a fix added a case.

## Options

| Option | Why not |
| --- | --- |
| Keep adding cases | The same outputs can mean two things. A loss of shape (n, 1) minus (n) may be a bug, or may compare all pairs. |
| A keyword for each ambiguity | Version 3 had five, and each had its own wrong default. |
| `vmap(grad)` over the caller's function, without a tracer | 1.4 to 33 times slower in a prototype, and silently wrong for the models that the allowlist rejects |
| A fork for each patient, instead of restoring state | 30 to 42 ms a patient in a prototype, against 0.3 to 5 ms |
| **One function of a whole patient** | Chosen. Nothing is left to join or to interpret, and a plain loop is the whole specification. |

`train_model` stays for rows that stack and for PyTorch's own losses, whose documentation defines the labels. Everything else gets an
error with the `train_study` code.

## Processes

The caller's process forks one template, which runs the checks and then forks the workers. Version 3 ran the checks in the caller's process,
on a deep copy if that was equivalent and otherwise on the caller's own objects, under a lock, with a fallback to one process. All of that
is gone, and with it the undoing of another thread's writes. The price is that training needs Linux and the CPU. We had never tested
another platform or a GPU, and three known issues existed only there.

A template can inherit a lock from one of the caller's threads. It must therefore first draw a random number and run a backward pass,
and is forked again if it does not answer. It also inherits descriptors, which I had thought harmless. A script that started four trainers in threads
lost one hospital in 4 of 16 runs: a template had kept the pipe of the main thread's `subprocess.run` open, so that call waited until the study was over.
Forked processes now give up every pipe and socket but their own and the standard outputs.

**No timer omits a patient.** The agent has one deadline. A call that has taken a sixteenth of the round only stops counting toward the
number of workers, so another worker takes the queue. A batch runs no code of the caller's, so no record can block one.

**The sum outlives a worker.** Sending each patient's gradient would cost 8 MB for a million parameters. Each worker instead adds to a
total in shared memory, and sends a task's result, under one file lock. The parent can thus take the total of a worker that has blocked or
crashed, and knows exactly whom it covers. If a worker dies while it holds the lock, its patients are computed again. A SIGKILL gets one retry,
because the kernel may have chosen that worker when another patient exhausted the memory.

## Refusals

**Class weights.** The weighted mean divides by the weights of one patient's own labels. We considered rewriting the reduction, but then the plain
loop would no longer define the result. The check watches the `nll_loss` kernels, so it also sees functions, label smoothing and TorchScript.

**A zero gradient.** My first version refused only if every fictitious patient had one. The adapter's patients with two and three rows then
let the Cox loss through, because it compares one patient's visits. So the adapter tests the lowest row count. My second version
refused a linear model with dropout on its only output: every trial had the seed 0, whose mask was zero. Each trial now has its own seed.

**Tokens.** A container is refused if `tokens[i]` differs from its i-th value. Testing for pandas by name would miss every similar type.

**Random items.** Items are now read once, which would silently freeze an augmentation. The adapter reads 64 items twice, and refuses a difference.

**Attention with a finite mask.** PyTorch's fused kernel has a wrong gradient if -1e9 covers all of a query's keys. Always using its plain formula would
need quadratic memory, and changes the strides that some models view. So the loop uses the formula only for a call that has such a mask.

## Speed

Version 3 gave each row a slot, after proving from two traces that the model keeps rows apart. A slot now holds a patient, so each shape has its own
batches. A batch needs a multiple of 32 slots for its rounding to be independent of position. With 1,500 patients and a geometric mean of 3 rows, that
pads 4,500 rows by about 3,000, nearly all for the 90 patients who have 8 to 16 rows.

| Change | Dense model, against version 3 |
| --- | --- |
| One batch format for each shape | 1.28 |
| Linear layers and convolutions skip the padding of a batch with 4, 8 or 16 patients | 1.14 to 1.18, without the transfers between processes |
| Prepacking oneDNN's weights once for each round | Not built: it saved 0.1 ms of a 0.8 to 12 ms call |
| Keeping freed memory with `mallopt` | No gain, although I had expected page faults to matter |

Elementwise operations still run on all 32 slots, which is why a recurrent model gains least. Running the wide prefix of a program on fewer slots
would recover that. We did not build it: it needs a new argument for why no patient is in a scalar remainder loop, and the padding is a fixed cost, which
a hospital of usual size does not notice.

`compare.py` with the dense model and a real agent gave these medians of 7 rounds, in CPU seconds. Both versions ran at once, three times, on a machine with
a load average above 100 on 32 cores.

| Rows for each patient | Version 3 | Now | Ratios |
| --- | --- | --- | --- |
| 1 | 0.276, 0.273, 0.257 | 0.244, 0.231, 0.253 | 0.88, 0.85, 0.98 |
| Geometric, mean 3 | 0.799, 0.839, 0.798 | 0.932, 0.894, 0.862 | 1.17, 1.07, 1.08 |

Without an agent, at a mean of 3 rows and 1,500 patients, the other models' ratios were 0.9 for `cnn`, 1.1 for `transformer`, 1.2 for `cnn2d`, 1.4 for `mlp` and
`lstm`, and 1.5 for `embedding`. With 15,000 patients, `dense`, `mlp` and `lstm` had 1.02, 0.93 and 1.01. The checks before joining take longer, up to
10 s instead of 3 s, because each row count has its own check of rounding.

With 200,000 patients of 2 rows on average and a small network, a training round took 3 to 4 s on one core, and an evaluation 7 s. Loading and checking took 4 s for a
`TensorDataset`, 8 s for `train_study`, and 19 s for a dataset that is read item by item.

On a quiet 32-core machine, three alternating runs of the dense model gave these median CPU seconds a round, for 54517a6 and then 46fad258. One row: 0.188, 0.217 and 0.221
against 0.186, 0.181 and 0.180. Three rows: 0.554, 0.586 and 0.590 against 0.590, 0.669 and 0.601, which is 1.06, 1.14 and 1.02 times. The other models were not repeated there.

## What no design can fix

**Meaning.** A function that divides by its own weights, a feature that was scaled by the cohort's mean, and a row under the wrong token are all valid
programs. Each differs from the intended one only in what its author meant.

**State outside the program's objects.** A call can write to a file or to a library's native state. Only a new sandbox for each patient would undo
that, at 10 to 100 times the cost of the call, and it would not cover a network service.

**A program that fails as a whole.** Loading the data can fail because of one record, and the service then sees that the hospital does not join. Hiding
that would need the hospital to join and upload noise, which charges its patients for nothing.
