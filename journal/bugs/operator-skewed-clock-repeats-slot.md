# Aggregators with different clocks charged a slot again

Found by a model tester.

- **How it showed:** Each handover between clocks two periods apart charged a round, so a restore understated the spend.
- **Cause:** An aggregator ignored a charged slot more than one ahead of its clock, so that a clock that jumped could not stop the study.
- **Fix:** It waits up to two periods, and then counts on from the charged slot.
- **Cost:** While the charged slot is ahead of its clock, an aggregator loses up to two slots when it takes the study over.
- **Test:** `TestHandoversBetweenSkewedClocksChargeOneRoundInEachPeriod`.
