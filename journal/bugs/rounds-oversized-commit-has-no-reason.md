# An oversized commit failed without a reason

Found by a model that read the code.

- **How it showed:** With 20,000 clients, high dropout and 13 trustees, the trustees' packages can exceed 64 MiB. The attempt would end uncharged, as "interrupted".
- **Cause:** Only the transport checked the size.
- **Fix:** The aggregator refuses the attempt before the charge, and names the settings to lower. A commit that fits can be read back, because
  `GetCommittedRound` returns less.
- **Cost:** Such an attempt is still lost.
- **Test:** `TestCommitIsRefusedUnlessItCanBeSentAndReadBack` and `TestOversizedCommitIsNotSent`.
