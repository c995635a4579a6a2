# A person was shown as withdrawn, and was still admitted

Found by a model tester, before release. The withdrawal of a duplicate failed at the kept token's shard. `budget show` of the duplicate then
said "withdrawn", so nobody repeated the command, and other hospitals charged the kept token.

**Cause.** The read reported the withdrawal of any token on its path, although only the kept token's denies the person.

**Fix.** A read that finds a withdrawn duplicate first withdraws the kept token, and fails if it cannot.

**Cost.** One command in such a read. The failed withdrawal takes effect at its repetition or at that read, not by itself.

**Test.** `TestDuplicateIsShownAsWithdrawnOnlyIfThePersonIsDenied`.
