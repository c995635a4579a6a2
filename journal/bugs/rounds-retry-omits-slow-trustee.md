# With one faulty trustee, retries kept omitting a healthy slow one

Found by a model tester.

- **How it showed:** One trustee gave nonces, but its link dropped larger requests. Another answered after 0.6 s. Most attempts lacked signatures.
- **Cause:** An attempt waited only 250 ms for further nonces once it had a quorum, even if a member of that quorum had just failed to sign.
- **Fix:** Such a trustee still takes part, but for a minute attempts wait up to 2 s for a quorum without it. If none arrives, the next attempt does
  not wait, so that a study with a short period can find out that the trustee has recovered. Ending the wait at its next signature
  was tried, and failed because the fault was intermittent.
- **Cost:** An attempt can still abort if no signature failed in the minute before it. While another trustee is slow or down, a failed signature
  delays the next attempts by up to 2 s.
- **Test:** `TestRetryWaitsForASlowTrusteeAfterAnotherFailedToSign`.
