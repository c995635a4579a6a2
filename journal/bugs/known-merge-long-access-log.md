# A long access log made a merge exhaust the person

Found by a model tester. After about 230,000 transactions of other patients, a person who had spent 8% had nothing left.

**Cause.** The search read every record, stopped after 3 s, and took what it had not reached for unexplained spend.

**Fix.** The decision groups filter by the duplicates' indexes. After 3 s the call stores its position with the kept token and answers
`finished = false`, and the next call continues. A repeat frees a person whom version 2 exhausted this way.

**Cost.** The log has no index by patient, so a merge of tokens that both have direct spend takes time in proportion to the log, and the
person is denied meanwhile. Merges wait for cluster version 3.

**Test.** `TestMergeSearchesALongLogToItsEnd` and `TestRepeatedMergeRepairsAnOverlapOfSecondVersion`.
