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
