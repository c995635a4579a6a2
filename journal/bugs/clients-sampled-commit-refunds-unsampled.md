# A sampled transaction charged only the sampled patients

Found by a model tester.

**How it showed.** `budget reserve --sampling-rate 0.1` and then `budget commit --unused` with the patients whose data was not read, as the help says. After ten releases the mean spend was 0.042, and the true cost 0.375.

**Cause.** The cost of a sampled release is lower because nobody knows who was sampled, and every admitted patient pays it. The ledger accepted uncharged patients all the same, which undercharged them and put the sample in the access log.

**Fix.** From cluster version 3, the decision group refuses uncharged patients if the reservation or the commit is sampled. The reservation stands, so the caller can commit it whole. A caller that knows of patients without records leaves them out of the reservation. Rounds are not affected, because their uncharged patients are those of whole clients.

**Test.** `TestSampledTransactionChargesEveryAdmittedPatient`.
