# An overloaded aggregator that completed no round kept all its studies

**This bug is open.** The fix below is commits f66fd0ec and af808f8a, and [was undone](#why-it-was-undone).

- **Found by:** a model tester, in [the full-size run](../full-size-power-loss.md), and then with one of two aggregators' links capped at half its need.
- **How it showed:** The aggregator committed nothing for over a minute, beside others with headroom.
- **Cause:** Balancing moved a running study only at its release. The stall rule needs 70 s of failed attempts, and the load penalty grew by at most 1% a second.
- **The fix that was tried:** A renewal says that the aggregator is overloaded, and the rule for unstarted studies then moves its studies between attempts too. The penalty starts at the late studies' load,
  and grows with each slot until a charge. An aggregator takes no study for 2 minutes after an overload, nor from an abort for dropouts until its next charge.
- **Rejected:** A shorter stall timeout, which sends all studies to the next aggregator whatever its state. Moving any failed study for balance, which would return one to the aggregator that has just reported it as stalled.
- **What failed:** A penalty of only the late studies' load, or one that needs three late studies to grow, moved as few as three of six, and those that stayed kept failing.
  With only the 2 minutes' deferral, four studies moved when both links were capped, because one aggregator detected the overload before the other.
- **Cost:** One field in a renewal and in a lease, from version 5. After an overload of all aggregators, none is balanced for 2 minutes.
- **Test:** `TestOverloadedAggregatorGivesAFailingStudyUpSoon`, which is expected to fail.

Each row is one run on a busy machine, with 12 studies of 200 clients, a period of 10 s, and the cap from second 25.

| Capped links | Studies that moved | Rounds committed from second 60 to 100, of 48 |
| --- | --- | --- |
| One, before the fix | The first after second 90 | 25 |
| One | Four, from second 50 to 80 | 39 |
| Both | None before second 90, when the stall rule applies | 3 |

## What it left

In a further run five studies left from second 50 to 60. The capped aggregator then still failed three attempts and committed one, which the tester's script counts as a failure.
The last one or two studies can keep failing for 40 s or more. Relays meanwhile send their clients directly to the aggregator, which probably keeps its link full. No test shows that yet.

## Why it was undone

A second model tester gave both aggregators a finite link, of 1.5 times their need, and capped one for 35 s. After that link had recovered, four to six of its six studies moved to the healthy aggregator,
which then committed nothing for 30 to 40 s. They could not return for two minutes. From second 90 to 190, 33 and 51 of 120 slots committed, against 113 and 114 without the fix.

A move takes one renewal, but the receiver learns of its own overload a slot or two later, and nothing measures its link. A next attempt should move at most one study for each round that the receiver has charged since its last arrival.
