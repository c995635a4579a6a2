# `audit verify` called a second restore a rewritten log

A model tester found it, also in version 4. After one restore and a verification, a second restore used a backup from before the first. `audit verify` then said that no restore explains the difference.

It recognized a new restore by a higher count of markers. The second restore had lost the first one's marker and added its own. The checkpoint now also has the last marker's ID, and a later ID counts as a new restore.

Test: `TestVerificationResumesFromACheckpoint`.
