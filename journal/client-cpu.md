# A client's CPU time in one round

## Problem

The consortium makes 10,000 client rounds a second. The target for one, at 100,000 parameters and without training, is 2 ms
of CPU and 1.03 times the float32 size on the wire; we aimed at 1 ms. The first working version took 5.3 to 5.9 ms.

## Method

`BenchmarkClientRound` in `client` starts a real cluster in other processes and runs 2,000 agents at 60 hospitals, each with
1,500 patients. Its own CPU time and socket bytes are therefore the clients', with HTTP, TLS, system calls and garbage
collection, and with one patient's gradient added. The first round, which connects and exchanges keys, is not counted. The
mean degree is 16.05. Old and new ran alternately with `GOMAXPROCS=4` on a shared AMD EPYC (Zen 5) at about 3.1 GHz.

| Run | Load average | Before, ms | After, ms |
| --- | --- | --- | --- |
| One download for each hospital; 10 rounds, pinned to 16 CPUs with the cluster | 17–103 | 5.28, 5.65, 5.34 | 1.82, 1.81, 2.03 |
| The same; 3 rounds on 8 CPUs, without the last change below | 10–28 | 5.86, 5.65, 5.35 | 1.98, 2.27, 1.40 |
| One download for each client; 3 rounds on 8 CPUs, without the last change | 10–28 | 9.39, 9.24, 6.70 | 4.00, 3.88, 3.42 |

A client sends 403.7 kB, 1.009 times the float32 size, before and after. The model's download is another 401 kB, for each
hospital or each client.

With a shared download the CPU target is met in four runs of six, and 1 ms is not reached. A client that downloads the model
by itself misses the target.

## Roofline

The profile is of a 15-round run that averaged 1.59 ms. The limits are those of `journal/vector-kernels.md`, for a core that
has its caches and its AES units to itself.

| Stage | Work | Limit, ms | Profile, ms |
| --- | --- | --- | --- |
| Masks and sealed shares | 17 × 25,000 AES blocks | 0.17 | 0.27 |
| Noise | 100,000 exact samples | 0.10 | 0.30 |
| Encoding | Two transforms, and four passes | 0.06 | 0.18 |
| Adding one gradient | Two passes | 0.014 | 0.04 |
| The upload's body | AES-GCM in `crypto/tls`, three copies, and the socket | 0.03 with VAES, plus the socket | 0.32, of which 0.15 is the socket |
| Join, headers, replies, scheduling and garbage collection | Two requests | Not derived | about 0.5 |

The kernels are slower here than alone, by 1.5 to 2 times. A round touches 1.7 MB of buffers, more than the L2 cache, and
the machine was never idle.

## What each change gained

Each was timed by itself, alternating with its predecessor, unless the row says otherwise.

| Change | Gain |
| --- | --- |
| Mask kernel, with key derivation on the stack | 2.8–3.4 ms to 0.29–0.37 |
| Encoding kernels, in one aligned buffer | 0.67–1.16 ms to 0.11–0.17 |
| The sampler's vector fast path and curve estimate | 0.56–0.80 ms to 0.22–0.30; the estimate's part is about 0.07 |
| Clipping and accumulation kernels | 0.12–0.17 ms to 0.02, for each patient |
| TLS records written 128 kB at a time, not 16 kB | 1.20–1.27 ms to 0.94–1.04 for both ends of an upload |
| The model is downloaded into a pooled buffer, decoded in place, and checked with the norm kernel | Not timed alone; 1.42 MB to 0.57 MB allocated by a client with its own download |
| `net.Buffers` as the body: `net/http` drains it after sending, for which `io.MultiReader` allocated 32 kB | Not timed alone; 102 kB to 65 kB allocated |

## What stands in the way

- **`crypto/tls`** encrypts at about 3 GB/s here, without VAES, and copies each record. Our own TLS record layer might save
  0.1 ms, and we do not want to own one.
- **`net/http`, Connect and the runtime** take about a third of a round, in many small items: goroutines and their stacks, timers, headers,
  and small writes. Only fewer requests would reduce that.
- **A client's own download** added about 0.35 ms for TLS and reads, 0.35 ms for SHA-256 and 0.25 ms for decoding, in a profile
  taken before the buffer was pooled. The rest of the difference is not itemized: its own long poll and rotation signs, and
  collecting a heap of 2,000 models, which one real client would not have. The hash must stay, since it binds the model to the masks.
- **The degree** sets the mask cost, 0.01 ms for each neighbor, and is already at its minimum.

Lowering the AES rounds or truncating the noise's tail would each save time, and were not tried.

## Sealing with cold caches

At the ceiling the load generator spent 1.06 ms on building each upload, or 10.5 CPUs, over about 4 MB of buffers. We aimed
at 0.65 ms. `journal/vector-kernels.md` has the change to masks, and `journal/noise-sampler.md` the new sampler.

Noise, masks and the trace now go through the vector in blocks of 64 kB. The generator measures copies of each block through
`SealWithObserver`, with the same statistics, and keeps one whole copy instead of three. Blocks cost the masks 3 to 4% and
the noise 2%, for more key schedules.

The profile is of `pomona-bench` with 200 uploads a second, on two cores shared with its cluster, while other load filled the
machine. Caches are colder there than at the ceiling. Old and new ran alternately, and took 1.17, 1.29 and 1.31 ms an upload
against 0.97, 0.92 and 1.07. The table is of those runs. With the rotation in place below, three more pairs took 1.22, 1.19
and 1.14 ms against 1.05, 1.07 and 0.81. So this setting, which is noisy, does not show 0.65 ms.

| Stage | Before, ms | After, ms |
| --- | --- | --- |
| Noise | 0.36 | 0.15 |
| Masks and sealed shares | 0.36 | 0.33 |
| Copies | 0.11 | 0.09 |
| Measuring | 0.08 | 0.05 |
| Accumulation and encoding, unchanged | 0.31 | 0.32 |

For accumulation and encoding, each variant alternated with the old code in one process. "Cold" streams 48 MB between two
calls, and "warm" 1.6 MB. The gains are differences of medians, in µs, out of 140 to 270 warm and 210 to 520 cold.

| Variant | Warm | Cold | Kept |
| --- | --- | --- | --- |
| Rotate in the accumulator's memory, instead of a 512 kB buffer | 5–8 | 41–49 | Yes |
| Radix-8 butterflies | 9–12 | | No |
| Both, with conversion, signs and the first butterflies fused in blocks of 16 kB | 13–18 | 30–41 | No |
| In place, and clearing the accumulator just before its next use | | 31–41 | No |
| The same, with clearing, the norm and the addition fused in blocks | | 17–51 | No |

We first discarded the rotation in place on the warm figure. Only the number of distinct bytes mattered with cold caches: a
second pass over memory that has just been read is nearly free, so no fusion paid for its code.

## The first release

One client in one steady round: 100,000 parameters, 1,500 patients, 2,000 clients at 60 hospitals, 16 neighbors, training
excluded. The CPU time includes HTTP, TLS and system time. The figures are ranges of three runs, or two in the second row, on an AMD EPYC (Zen 5)
virtual machine, with Go 1.26 and `avx512-vaes`.

    GOEXPERIMENT=simd go test ./client -run '^$' -bench ClientRound -benchtime 5x -cpu 4

| | CPU | Sent | Received |
| --- | --- | --- | --- |
| A hospital's clients run in one process and share the model's download | 1.66–1.74 ms | 403.8 kB, 1.009 times the float32 size | 13.7 kB |
| Each client downloads, hashes and decodes the model itself | 3.5–3.9 ms | 404.5 kB, 1.011 times | 402.9 kB |

## At 1M parameters

The targets are 10 ms for a client's round, and 3 ms for a relay's handling of that upload. Each limit below is the fastest of
300 runs of the primitive alone, with warm caches, at a load average of about 100.

| Stage | Client, ms | Relay, ms |
| --- | --- | --- |
| SHAKE128 for the rotation's signs | 0.35 | |
| Two transforms of 524,288 values | 0.66 | |
| Other passes, at 0.11 ms for 4 MB: about 12 at a client, and 3 at a relay | 1.3 | 0.3 |
| Noise | 0.82 | |
| 17 masks | 1.68 | |
| The upload's AES-GCM | 0.90 | 0.90 |
| Its socket, taken as half of a loopback transfer | 0.7 | 0.7 |
| **Without the model** | **6.4** | **1.9** |
| The model's AES-GCM, socket and two passes | 1.8 | 1.8 |
| Its SHA-256 | 2.86 | |
| **With the model** | **11.1** | **3.7** |

So on this machine a client that downloads its own model cannot reach 10 ms. The hash is the largest item. It is one dependency
chain, and the masks' context and the audit log fix its algorithm.

    go test ./client -run '^$' -bench ClientRound/download=client -benchtime 8x -cpu 2 \
      -clients 48 -hospitals 4 -relays 1 -parameters 1000000

The variants alternated at a load average of 68 to 175, which leaves every buffer cold. A relay's figure is all of its time for each
client, and includes serving the model and a twelfth of its own two transfers.

| Variant | Client, ms | Relay, ms |
| --- | --- | --- |
| Before | 31.4, 27.5, 32.3 | 13.3, 12.1, 13.1 |
| Servers write a response's TLS records together | 30.0, 29.2, 29.5 | 14.4, 12.4, 13.2 |
| And the model aliases its file, instead of being decoded | 29.2, 28.9, 28.2 | 13.5, 13.2, 12.6 |

Neither target is met there, and the differences are within the noise. By itself, the first change cut a 4 MB response from 247
writes to 17, and both ends' CPU time from 10.4, 10.1 and 9.7 ms to 7.8, 9.7 and 9.2. Decoding had been 9% of the client's profile.
With one download for 12 clients (`download=hospital`), a single run took 16.7 ms and 7.9 ms.

**Fusing the encoder failed again.** We expected a gain now that a block is four times the L2 cache. `experiments/fusedencode.patch`
reads each block twice, by rows and then by tiles of columns, and gives the same bits. `BenchmarkEncodeCold` took 2.8, 3.1 and
5.5 ms unchanged, 4.0, 4.8 and 5.0 with tiles of 4 kB, and 2.7, 3.2 and 4.8 with tiles of 32 kB. In the profile the first read of the
sums and the write of the vector cost as much as before, and the pass over columns cost what the others had saved.
