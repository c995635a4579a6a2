# The cost of a client's two requests

## Problem

At two thirds of the ceiling, one join and one 404 kB upload cost about 0.95 ms of CPU in the client and 0.55 ms in the
aggregator. We aimed at half. We got about 18% in the client and 13% in the aggregator, and connections of half the size.

## Method

All figures are from 4 cores of a shared Zen 5 virtual machine, where the same code varies by 20% between runs.

- **Whole system:** `perf record` of `pomona-bench` with 8 studies of 300 clients, at 400 uploads a second, without page faults
  and handshakes. Building a vector is the same code in both versions, so it shows each run's speed.
- **Upload loop:** a temporary benchmark with both ends in one process. Three senders use 500 connections in turn, and write 2 MB
  between uploads, as building a vector would. `BenchmarkUpload` keeps one connection and its buffers in the cache.

| Whole system, three alternating runs | Before | After |
| --- | --- | --- |
| Client: both requests, stack growth and the runtime's monitor thread, µs | 780, 850, 771 | 749, 583, 778 |
| Aggregator: the same, and scheduling, µs | 748, 759, 713 | 732, 571, 763 |
| Building a vector, µs | 1,220, 1,187, 1,142 | 1,361, 1,034, 1,425 |
| Client, relative to building a vector | 0.64, 0.72, 0.68 | 0.55, 0.56, 0.55 |
| Aggregator, relative to building a vector | 0.61, 0.64, 0.62 | 0.54, 0.55, 0.54 |

## What each change gained

| Change | Gain by itself |
| --- | --- |
| An HTTP/1.1 client on the caller's goroutine, with header and body in one write | Upload loop, medians of five: 768 to 653 µs. Both ends of a used connection: 126 to 79 kB, and two goroutines fewer. |
| Raw system calls on nonblocking sockets | The monitor thread, for each client's round: 46–48 to 11–13 µs in aggregators, 29–62 to 9–11 in the generator. Nothing in the upload loop, which is rarely idle. |
| Every read through a pooled 128 KiB buffer, and one record at a time for `crypto/tls` | Upload loop, medians of ten: 636 to 592 µs; two series of five showed no difference. A used connection: 79 to 56 kB. |
| No header copy for redirects; two request copies, three contexts and a timer fewer | Below the noise |

The first change has a price. Nothing reads an idle connection, so the client probes it with one nonblocking read before reuse.
Repeating a failed request inside the transport would have been portable, but would hide from the caller that a try may have been added.

## Three optimizations, measured again

The data path has changed since, so at f518bf3 we disabled each of three optimizations by itself, and alternated the
test binaries of `internal/net/transport` on 8 cores of a 32-core machine with a load average of 30 to 55.
Figures cover both ends, and are medians with their ranges. Two benchmarks were temporary variants: `BenchmarkCall` with
1 ms of sleep before each call, and `BenchmarkConnect` with a 400 kB upload on each connection.

| Optimization | Benchmark | With | Without | Pairs in which it won |
| --- | --- | --- | --- | --- |
| `memory.GrowStack` | A callmux call at `-cpu 1`, CPU µs | 87 (53–113) | 91 (54–127) | 21 of 31 |
| | The same at `-cpu 8` | 359 (269–469) | 375 (302–464) | 5 of 9 |
| | The same after a sleep | 1,077 (954–1,186) | 1,153 (841–1,290) | 7 of 9 |
| Raw system calls | An HTTP/1.1 upload, CPU µs | 1,266 (820–1,514) | 1,431 (884–1,668) | 7 of 9 |
| | A callmux call, CPU µs | 359 (269–469) | 403 (274–505) | 6 of 9 |
| | The same after a sleep | 1,077 (954–1,186) | 1,211 (681–1,394) | 6 of 9 |
| | The same, in a second series | 882 (531–1,339) | 968 (596–1,413) | 20 of 31 |
| The TLS read cursor | A used connection, kB | 60 (59–61) | 82 (80–83) | 9 of 9 |
| | An HTTP/1.1 upload, CPU µs | 1,266 (820–1,514) | 1,358 (853–1,603) | 6 of 9 |
| | A callmux call, CPU µs | 359 (269–469) | 398 (322–458) | 4 of 9 |
| | The same after a sleep | 1,077 (954–1,186) | 999 (514–1,194) | 3 of 9 |

We keep all three. The cursor saves 23 kB for each connection, and no CPU time that these runs can show. The other two
have the lower median in every series, by 4 to 7% for `GrowStack` and 9 to 12% for the raw system calls. That is weak
evidence, because runs of one binary differ by up to a factor of two; the median ratio within a pair of the two long series is
1.05 and 1.04. The benchmark reaches only the call of `GrowStack` in the callmux server.

## What remains of an upload

| µs | Client | Aggregator |
| --- | --- | --- |
| AES-GCM in `crypto/tls` | 125 | 125 |
| TCP, with the kernel's copy | 175 | 110 |
| Copies in user space | 55 | 35 |
| HTTP, protocol buffers and contexts, all with cold caches | 120 | 130 |

## What failed or was left

- **Writes of 64 or 128 KiB**, to keep the records in L2: 8% faster in one series, 6% slower in a longer one.
- **We suspected BBR's pacing.** Its timers fire in under 2 µs for each upload, and Reno on the sockets made no consistent difference.
- **Coalescing a model download's records** could save about 1% at the ceiling, by the profile. But each slow client would hold 512 KiB.
- **Session resumption** was not built. Handshakes are about 33 µs for each client's round, and resumption keeps the key exchange.
- **An HTTP/1.1 server of our own** would avoid the goroutine that `net/http` starts after each body, at most about 40 µs. It was not built.
- **AES-GCM with VAES** is the largest item. We estimate 0.18 ms less for both ends, and 0.26 ms without the copies, from instruction
  throughput. `crypto/tls` has no hook for a cipher, so this needs a record layer of our own, or writes to that package's private
  fields. We want neither, and the measured kernel has no kernel TLS. A Go release with VAES would give the first part for free.
