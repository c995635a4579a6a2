# JSON calls dropped unknown fields and enum names

Found by a model tester. `WithdrawPatients {"token": ...}` withdrew nobody and answered 200. Two hex tokens in `tokens` withdrew three other tokens.

**Cause.** The codec set `DiscardUnknown`, and hex is valid base64.

**Fix.** The codec refuses unknown names and hex `tokens`, and removes tokens from its errors. A withdrawal of no token is refused. The binary codec still skips unknown fields, as a rolling
upgrade needs.

**Cost.** A JSON caller can use a new field only once every ledger node knows it.

**Test.** `TestJSONCodecRefusesWhatItWouldDropWithoutQuotingTokens`.
