# On one processor, the time of a call showed whether one patient was slow

A model tester found it. The agent starts to follow the lease 750 ms after its join, which is during training. With `GOMAXPROCS` at 1, that call waited until the runtime
preempted the trainer's goroutine. So its time told the service whether one patient's plain loop was still running. Any answer that the service provokes, even to a ping, shows the same.

`NewAgent` now raises `GOMAXPROCS` from 1 to 2, so that the kernel schedules the agent's goroutines beside the trainer. The tester's script, with the agent confined to one processor, 12 rounds each:

| The call, in ms after the join | No slow patient | One patient of 300 ms |
| --- | --- | --- |
| Before | 749.9 to 751.4 | 750.5 to 771.9, median 759 |
| After | 749.3 to 751.1 | 749.6 to 756.3, median 750.8 |

**A part remains:** in 3 of the 12 rounds, the kernel let the trainer finish its time slice first. With two processors the tester saw no difference.

Rejected:

- **Moving the call before training,** or to a random time. The service can end a poll at any time, and time the next one.
- **Keeping the processor busy until the deadline.** It would take half of the processor from other studies' trainers, and make those late.
- **A lower priority for the trainer.** A priority belongs to a thread, and the trainer's own goroutines run on any.

Test: `TestAgentKeepsAThreadBesideItsTrainer`. The remainder is the kernel's, and only a timed test could show it.

## The benchmark

    GOEXPERIMENT=simd go test ./internal/training/agent -exec 'taskset -c 0' -run '^$' -bench CallDuringTraining -cpu 2 -benchtime 400x

It times an agent's call to a mock aggregator from when it is due, with and without a goroutine that computes. These runs had a high priority on a busy shared machine, and the medians were 0.9 to 1.1 ms in all of them.

| p95 in ms | Idle | Computing |
| --- | --- | --- |
| One processor, 5 runs | 1.7 to 2.4 | 4.0 to 5.8 |
| Two processors, 3 runs | 2.4 to 2.6 | 1.9, 2.1 and 4.0 |
| Four processors, 1 run | 2.5 | 2.9 |

Other processes also used those processors, which may explain the 4.0. Use an idle processor: a run of 50 calls at a low priority on a busy one gave 4.0 idle and 1.3 computing.
