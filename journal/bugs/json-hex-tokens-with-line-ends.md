# JSON `tokens` in hex with line ends named other tokens

Found by a model tester. Four hex tokens on separate lines withdrew six other tokens, with HTTP 200.

**Cause.** The check matched the JSON text, but base64 decoding skips line ends.

**Fix.** The codec checks the decoded value. It also refuses unpadded base64 tokens that are on separate lines, and two that are concatenated.

**Cost.** The base64 of exactly two tokens needs its padding.

**Test.** `TestJSONCodecRefusesWhatItWouldDropWithoutQuotingTokens`.
