# Large studies that waited for clients stopped a small one

Found by a model tester.

- **How it showed:** With two studies of 8M parameters waiting, a study of 16 ran no round.
- **Cause:** Memory for rounds was granted strictly in order, large rounds could take all of it, and a shed study waited without a deadline.
- **Fix:** A round passes the first waiting one if it leaves enough for it. Large rounds leave an eighth of the memory, and a shed study tries again
  in each slot.
  Large uploads likewise leave an eighth of the buffers.
- **Cost:** Large rounds have an eighth less memory.
- **Test:** `TestLargeRoundsDoNotBlockSmallOnes` and `TestSmallRoundsDoNotStarveALargeOne`.
