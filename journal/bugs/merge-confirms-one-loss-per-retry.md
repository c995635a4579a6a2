# A merge over many lost segments timed out

- **Found by:** a model tester.
- **How it showed:** With 40 lost segments, `patients merge --assume-unsampled` failed after 30 s, and the person stayed suspended. Each try got about 13 segments further.
- **Cause:** A search skips only an object whose loss the node's repair has confirmed. Its first read queued that repair, and failed the whole query.
- **Fix:** A search that skips lost objects runs the repair itself, and reads on. The evidence for a loss is unchanged.
- **Cost:** One listing of each location's markers for each lost object.
- **Test:** `TestMergesSearchCanSkipALostObject`.
