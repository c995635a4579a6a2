# A relay's sums did not count against its memory limit

Found by a model that read the code.

- **How it showed:** In no run. A relay kept up to four vectors of 32 MiB for every active study, whatever its memory limit.
- **Cause:** A sum is a copy of its first upload, and outlasts that upload's buffer.
- **Fix:** Vectors and shares reserve their size from a quarter of the limit until they are forwarded. If that fails, the relay answers
  `OVERLOADED`, and the client uploads to the aggregator.
- **Cost:** Such a vector crosses the WAN by itself, and the relay keeps the other clients' sum until shortly before the deadline.
- **Test:** `TestSumsAreBoundedAndFreed`.
