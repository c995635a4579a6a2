# A withdrawal file withdrew nobody while one shard was down

Found by a model tester. The command failed after 30 s, and rounds kept using the opted-out patients of the healthy shards.

**Cause.** The check for other hospitals' patients resolved the whole file first. With `--include-unenrolled`, the first failed batch ended the command.

**Fix.** The command checks and withdraws each shard's rows independently. It also withdraws the hospital's own patients from a file with unenrolled tokens,
because refusing it whole leaves true opt-outs undone. It exits with 1 and lists the lines that remain.

**Cost.** The file's rows are held in memory, at 56 bytes each. A wrong file withdraws those of its patients whom the hospital has enrolled, as in version 2.

**Test.** `TestWithdrawalFileWaitsForNoOtherShardOrRow`.
