# The removal of a location could never finish with a long history

- **Cause:** It reads the whole history, had a deadline of 30 minutes, and started again at each retry.
- **Fix:** The deadline is 30 days. Each operation of a location still has its own of two minutes, which ends a removal that is stuck.
- **Not done:** An interrupted removal still starts again. No test runs for 30 minutes, so this was found and checked by reading.
