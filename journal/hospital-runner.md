# A hospital's runner: one fork server, and a sandbox for each study

Unless stated, figures are from a 32-core virtual machine that seven other builds shared, with a load average between 30 and 130.

## Problem

A hospital in 150 studies had to start 150 programs by hand, and nothing restarted them. Each took about 415 MB, so 62 GB in all, and ran as the
user that owns the agent's keys. The target was 150 studies of 100,000 parameters and 1,500 patients every 30 s, on 8 cores and in 12 GB: 80 MB a study.

## The process model

An interpreter that has imported PyTorch has 218 MB of private memory. That alone decided the model.

| Option | Result |
| --- | --- |
| `bwrap python train.py` for each study | Not built. Only the libraries' pages are shared, so it needs at least 150 × 218 MB = 33 GB. |
| Start each program for one round | Not built. The import takes 3 to 4 s, and 8 cores have 1.6 s for each study's period. |
| One sandbox for all programs | Not built. Studies would read each other's columns and sockets. |
| A fork server whose children build their own namespaces | Not built. It would repeat bubblewrap's mounts in our own code. |
| **A fork server, whose child joins a sandbox that bubblewrap has built around `sleep`** | Chosen. One `setns` on a pidfd enters all seven namespaces. A start takes about 0.1 s. |

Joining a user namespace grants every capability in it, so the child repeats the last steps of bubblewrap: it drops them, and installs the seccomp filter.
The test reads the result from inside.

Three things followed from forking.

- **The server never reads a request.** Its heap is in every later program. It forks first, and the child reads a pipe.
- **The server has its own container.** A program's `/proc/self/exe` is the interpreter, on the mount from which the server loaded it. Outside a container that mount is
  writable. As process 1 of that container, the server also takes every program with it, and it exits at the end of the agent's socket. No signal has to arrive.
- **Under root, the server becomes `nobody`.** Linux exempts root from `RLIMIT_NPROC`. Tests under root then also take nearly the path of an unprivileged agent.
  The tests were run under both users.

The socket is created inside the sandbox, and its descriptor is sent to the agent. No file system that a program can reach has another study's socket. The table travels over that
socket, so no extract of the records is written to disk.

## Memory

Private megabytes of one program, from a script without the agent. A program is a main process, a template that has checked the model, and a worker.

| Change | Main | Template | Worker | Cost |
| --- | --- | --- | --- | --- |
| Fork from a preloaded server, after `gc.freeze` | 7 | 69 | 32 | |
| `malloc_trim` in the template and the idle worker, and `numpy.ma` preloaded | 7 | 52 | 22 | |
| The same, with oneDNN's and ideep's caches at 32 entries | 7 | 33 | 25 | An unbatched convolutional model took 15 s a round instead of 9 |
| The same, at 1 entry | 7 | 21 | 22 | 18 s |
| Default caches, and the batch sizes compared in a short-lived fork | 7 | 24 | 26 | About 0.3 s more at the start |

My first guess was freed heap, and trimming gave only 8 MB in the template. Most of it was machine code: the check that every batch size gives the same bits makes oneDNN generate
about 120 kernels, and both caches keep them. Small caches would have fitted the benchmark and halved the speed of other models, so the comparison moved to a process that exits.

With that, the benchmark took **12.66 GB**, and its last program finished at 17% of its time. So CPU was to spare, and memory was not. A runner's program now forks its workers for each round.
That raised its CPU from 128 to 202 ms a round, and cut the memory to **7.90 GB**. The trimming was deleted.

Counting forks showed an older leak: LLVM's OpenMP creates a file in `/dev/shm` in each forked process, and a killed worker never deleted it. The machine had 19,921 of them.

## Bounds without a cgroup

A cgroup is the exact tool. But an agent has one to divide only if it is delegated, and the development machine's unified hierarchy has no memory controller, so that code could not have been tested.

- `RLIMIT_DATA` fails a large allocation at once.
- Twice a second the agent adds up the sandbox's resident sizes and its `/tmp`. Only if that exceeds the bound does it read the proportional sizes, which cost milliseconds.
- The seccomp filter denies `memfd_create` and System V memory, which that sum would miss. Socket buffers remain, and the unit's `MemoryMax` bounds them.

The filter also allows only Unix sockets. A network namespace leaves `AF_VSOCK`, and io_uring opens sockets by another call.

## Rounds that start together

Study files without a `start_time` all start on the same instant, so the benchmark does too.

- **Cores go to the earliest deadline.** Only 8 programs then have workers. A strict queue lets 8 blocked programs make all others late, so a program stops counting after a quarter of its remaining time.
- **The approvals' lock was the first bottleneck,** and I had expected the account. Counting a round takes four syncs under one lock. On the busy disk, 16 studies queued for longer than
  their 3.9 s window, and none trained. The callers now share a turn at the lock, and their syncs overlap. The account takes 2.4 ms a round, or 0.9% of the CPU time.
- **A program that declares no training time gets the whole window if its study has a period.** The agent's default of 2 s suits rounds that run back to back, and the last in the queue waited 3.9 s.

## What a restart must not do

The agent ends a program after about three charged rounds without finite results, and relied on nobody starting it again. The runner's backoff, which an upload resets, would have charged the patients
until the study's end. That failure now waits for another approval. For the same reason a bundle cannot skip unsampled patients: such a program is charged for its failures.

## The runs of `pomona-bench hospital`

| Machine | Rounds on time | Memory | Last in the queue | After the kill | Passed |
| --- | --- | --- | --- | --- | --- |
| Shared, load 43, workers kept between rounds | 300 of 300 | 12.66 GB | 17% of its time | 46.9 s | No |
| Shared, load 62 | 300 of 300 | 7.90 GB | 37% | 46.7 s | Yes |
| Shared, load 90 to 180, at the builds' low priority | 1,460 of 1,500 | 8.04 GB | 102% | 145 of 150 studies in 120 s | No |
| Idle | 1,200 of 1,200 | 7.47 GB | 24% | 46.8 s | Yes |

The third run's late rounds were those at the end of the queue. Its logs were not kept, so it is only likely that the five missing studies had the same cause.
The time after the kill is set by the schedule: the kill just precedes a round, which is lost, and the next one uploads 15 s into its period. So the programs have one period to start, and take 18 s.

## Not run

No machine here runs systemd as process 1. `deploy/systemd/runner.conf` is checked only by `systemd-analyze`, and its settings come from the documentation of systemd and bubblewrap.
