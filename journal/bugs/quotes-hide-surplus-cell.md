# Quotes hid a surplus cell in a token file

Found by a model tester, and by `TestScanReadsEveryRowOrRefusesFile` with new seeds.

- **How it showed:** `TOKEN,"no research" by phone,Robert "Bob",0.5,,called, no answer` was imported without its prior spend. In
  `0,5,HASH,TOKEN,",,"`, the hash was read as the token.
- **Cause:** Literal quotes joined separate cells, which removed the surplus cell that shows an unquoted delimiter.
- **Fix:** The parts of a cell are not joined if that passes over a token or a possible prior spend. A row with a quoted delimiter and a hash
  after its token must be complete and valid RFC 4180, if two columns precede the token.
- **Cost:** Such rows are refused even if the joined reading is the right one. A row that is complete and valid RFC 4180 is always read as that.
- **Test:** `TestScanRefusesQuotesThatHideASurplusCell`.
