# One table for a patient's effect

## Problem

Five layers decided what a patient without an ordinary result meant: the Python loop, the Python worker, the socket, the update and the accumulator.
They disagreed, and two of them looked at the other patients. Model testers found five wrong results or leaks from this.

## The rule

A patient has one outcome, and `internal/training/agent/outcome.go` maps it to their effect. The other layers only name the outcome.

| Outcome | Sum | Count of patients | Count of failures | The same for a bundle |
| --- | --- | --- | --- | --- |
| A finite gradient, or any evaluated rows | Clipped vector | 1 | 0 | 0 |
| Skipped, or no labeled row | 0 | 0 | 0 | 1/2 |
| Not finite, failed or unfinished | 0 | 0 | 1 | 1 |

## Rejected

- **A skipped patient counts as a zero gradient.** It also has no leak, but the default divisor would shorten each step by the skipped share, and the noise check
  could not see a loop that adds nobody.
- **A skipped patient counts as a failure.** That ends a program which trains on a rare condition after three rounds.
- **Dropping out if every patient fails before the first upload.** This spared a broken program's patients any charge. But the dropout says, exactly and for free, whether any patient
  has a result, and the researcher's weights can decide which calls raise. A noised threshold would still be a release that nobody is charged for.
- **Repairing version 4's Python package in the agent.** Its empty loop sends a sum of zeros, as `train_study` does when every gradient is zero. Counting such a sum as
  skipped would move the leak there. The agent serves that package, and logs that it needs an upgrade.

## Cost

- A program that fails for every patient is charged three rounds, and a bundle one, where it was charged none.
- A program that skips everybody is no longer stopped by its agent. The agent logs the count, and the noise check pauses a study whose sums are empty.
- The socket has a new request, `add_skipped`, and so a version 3. The package announces it, so that an earlier agent refuses at `open` and not in
  the first round that has a skipped patient.

CPU time, alternately with version 4 on a machine with a load average above 100. It includes the [restoration of a patient's state](bugs/python-patient-method-state-leaks.md).

| Three runs | Version 4 | Now |
| --- | --- | --- |
| `compare.py --baseline none --round-count 5`, median round of 1,500 batched patients | 255, 245, 235 ms | 271, 239, 244 ms |
| One patient computed alone with 100,000 parameters: a dictionary | 653, 646, 593 µs | 703, 614, 676 µs |
| A dataclass | 632, 642, 743 µs | 846, 824, 733 µs |
| A closure | 566, 554, 656 µs | 4,181, 4,150, 3,440 µs |

An unnamed package that the functions use adds a comparison of its objects to each call that is computed alone: 0.01 to 1.3 ms for 11 that we tried, and 14 ms for NetworkX.

## Tests

`TestPatientsEffectDependsOnlyOnTheirOwnOutcome` for Go, and `python/tests/test_neighbors.py` for Python through real agents.
