# A relay's models did not count against its memory limit

Found by a model that read the code.

- **How it showed:** In no run. A relay kept up to three versions of every active study, whatever its memory limit.
- **Cause:** Only its calls and upload buffers had a share of the limit.
- **Fix:** A download first reserves its size from a quarter of the limit. If that fails, the relay answers `OVERLOADED`, and the client calls
  the aggregator.
- **Cost:** Each client downloads such a model over the WAN.
- **Test:** `TestCachedModelsAreBoundedAndFreed`.
