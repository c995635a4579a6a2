# A new prior spend for a merged token was dropped silently

Found by a model tester, before release. A hospital had stated 1 for the kept token. After the merge it also stated 1 for the duplicate. The
import exited with 0 and charged nothing.

**Cause.** A value was no conflict if any of the person's tokens had it.

**Fix.** Each merged token stores the values that named it. One that is new for that token is a conflict, also on a retry, and the message
says to import the sum of separate spends.

**Why it is not added.** The same calls come from a hospital that copies its value to the person's other token, as the manual prescribes.
Adding would double that value for good, while a conflict lets the hospital state the sum. Whether one request names both tokens is no
evidence to rely on, because a file is split into requests at arbitrary rows.

**Cost.** Moving a value to the kept token is a conflict, once. As with a raised value, an import that fails after storing the row does not
list it when it is run again.

**Test.** `TestNewValueOfAMergedTokenIsAConflict`.
