# One 4 MB model stopped all archived calls on a link of 10 Mbit/s

- **Found by:** A model tester.
- **How it showed:** `study create` failed, and so did every later enrollment. In 126 s the link carried 158 MB.
- **Cause:** An unanswered write was overtaken by a copy each second. The copies shared the link, so that none finished before its timeout.
- **Fix:** Each timeout of a write also has the segment's transfer time at 2 Mbit/s. So the copies take at most that much of a link.
- **Rejected:** Halving the segment, which cannot split one large entry. Measuring progress, which a directory does not show.
- **Cost:** If the only working location hangs during a write of 4 MB, it counts as failed after 21 s instead of 5 s.
- **Tests:** `TestLargeSegmentHasTimeForItsTransfer`
