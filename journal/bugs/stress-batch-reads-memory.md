# One BatchReads took a ledger node to several GB

Found by a model tester. 125 downloads of a 4 MB model took it to 1.8 GB, and a model with a long header to 3.5 GB.

**Cause.** Nothing bounded the sum of a batch's results, and a model counted as its parameters without its header.

**Fix.** A call whose result would take the batch past 63 MiB fails as unavailable, before its model is read. A header counts too.

**Cost.** Direct callers send those calls again, as the client library does.

**Tests.** `TestBatchedReadsFitOneResponse`.
