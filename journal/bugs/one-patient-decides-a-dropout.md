# One patient can decide whether a hospital drops out

- **Found by:** a model that compared the manual's stated limits with the known issues.
- **How it shows:** With one late patient the agent uploads, and with two it drops out. The service sees which, without noise or a charge.
- **Cause:** An upload may lack only one unfinished patient, because of two, one may have blocked the other.
- **Open:** Uploading without both would let one patient remove others from the sum, which no charge covers either. [The design](../fixed-send-time.md) has the argument, and the [threat model](../../docs/privacy-officer/threat-model.md#not-covered) the other cases.
- **Test:** `TestOnePatientDecidesNoDropout` is the expected failure.
