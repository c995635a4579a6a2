# A statistics round released a table that was replaced during its load time

- **Found by:** a model tester.
- **How it showed:** A hospital replaced or unregistered its table during the load time. 16 s later the round counted, and charged, the 900 patients whom it had taken out.
- **Cause:** The watch began after the load time, and slept for a second before its first comparison. A whole round fits in that second.
- **Fix:** The first comparison precedes the first join.
- **Tests:** `TestWatchReportsAChangeDuringTheLoadAtOnce`
