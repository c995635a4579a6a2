# A study that waited for upgraded trustees exhausted strict accounts

- **Found by:** a model tester, during an upgrade.
- **How it showed:** Trustees that could not parse the study's format refused each attempt only after the uploads. The ledger charged nothing, and a strict account counted every attempt: 96.7% of the allowance after 16.
- **Cause:** A nonce says nothing about the study, so such a trustee counted toward the quorum that precedes the reservation.
- **Fix:** Before the reservation, the aggregator sends `PrepareRound` with the real context and a roster without real keys. A trustee of any release parses the study, checks the context, and answers with the missing keys, so it signs nothing. The answer is kept until the trustee's nonce changes. A study of the first format needs no probe.
- **Rejected:** A field for the trustee's latest format. Versions 3 and 4 both lack it, and they differ in what they parse. Remembering a refusal would still cost one attempt for each new lease holder.
- **Cost:** One more round trip in a lease holder's first attempt.
- **Tests:** `TestStudyThatTrusteesRefuseAdmitsNoClient`
