# An upload whose confirmation was lost counted as a missed attempt

Found by a model.

- **How it showed:** A proxy dropped the aggregator's responses during an upload. The agent logged "missed an attempt" and counted a miss, although
  `GetUploadCharge` answered `CHARGED`. The comment on `Upload.Send` referred to the version's survivors, which a client may not read.
- **Cause:** Every error of an attempt was a miss.
- **Fix:** Once a request has sent its whole body without an error response, each error of that upload says that its patients may be charged. The
  agent logs an unknown outcome, and counts it in `pomona_agent_unconfirmed_uploads_total`. The comment names `GetUploadCharge`.
- **Test:** `TestUploadWithALostResponseIsNotReportedAsMissed`.
