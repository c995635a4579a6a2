# Agents that only waited filled an aggregator's memory for calls

- **Found by:** a model tester, with `GOMEMLIMIT=256MiB`, one running study, and 150 whose next round was 12 hours away.
- **How it showed:** None of 15 rounds was released, while the process used 83 MiB.
- **Cause:** A long poll held 32 KiB of the same pool as joins and uploads, and a refused one took any room that became free.
- **Fix:** A call moves to a second pool while it waits, at aggregators and relays. Polls of a study whose next slot is far away get only half of it, and are otherwise
  told when to return. A refused poll still opens an attempt, and an announcement needs no room in that pool. A relay waits out a refusal for its clients.
- **Rejected:** A second pool alone. Idle studies would fill it, and a running study's clients would ask once a second, which misses a short join window.
  Dividing the one pool would halve the polls that fitted before.
- **Cost:** Up to another eighth of the memory limit, as counted.
- **Tests:** `TestLongPollsLeaveRoomForOtherCalls`, `TestStudyRunsWithoutMemoryForLongPolls`, `TestRelayWaitsOutARefusedPoll`.

Later, 2,000 agents of the Go library, without relays, waited for 150 daily studies on one aggregator with four threads and 8 GiB. One study of eight hospitals ran every 3 s. The machine's
32 cores had a load of 80 to 140 from other work, and each row is one run of ten slots.

| Studies that each agent awaits | Rounds released | Median time to the release | The aggregator's cores and memory |
| --- | --- | --- | --- |
| 0 | 10 | 0.78 s | 0.01, 84 MiB |
| 1 | 10 | 0.86 s | 0.11, 226 MiB |
| 15 | 10 | 0.80 s | 0.30, 746 MiB |
| 45 | 10 | 0.77 s | 0.70, 768 MiB |
| 150, two runs | **3 and 6** | | 0.82 and 0.67, under 1 GiB |

In the last row the agents were still opening their studies, after 420 and 200 s. We did not separate the service from the overloaded machine there, so 300,000 waits are not shown to work.
