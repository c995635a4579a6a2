# A slow upload to a healthy relay was canceled

Found by a model tester.

- **How it showed:** Uploads that needed 12 s of a 20 s window lost every attempt.
- **Cause:** The fix for [a paused relay](clients-relay-pause-loses-sampled-upload.md) canceled each upload at half of the time left, and the
  direct one started again on the same link.
- **Fix:** Each read of the request's body restarts that timeout. Socket buffers hide the last bytes' progress, so the timeout is at least the
  time used so far, and does not apply if the probes would detect a pause sooner.
- **Cost:** As in version 2, a slow upload to a relay continues even if the direct route is faster.
- **Test:** `TestOnlyAStalledUploadBypassesTheRelay`.
