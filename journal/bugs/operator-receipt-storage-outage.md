# A restore silently undid a withdrawal from an outage of the receipts' storage

Found by a model tester. The node acknowledged an API call without a receipt, and the directory later returned and looked complete.

**Cause.** After a failed write, the node asked the failed storage whether the directory exists.

**Fix.** The data directory records that the node has created it. From then on, a call fails unless the directory's hidden file is readable
before and after the write. A restart creates no new one, because below an empty mount point the storage would hide it at its return.

**Cost.** If the directory is lost for good, such calls fail at that node until the operator creates it again and restarts the node.

**Test.** `TestAPIWithdrawalFailsWhileTheReceiptStorageIsDetached`.
