# Connections to S3 bypassed the `proxy` setting

- **Found by:** A model tester.
- **How it showed:** All of a node's requests to its bucket were direct, while those to its peers passed the proxy.
- **Cause:** The S3 client read only the environment's proxy variables.
- **Fix:** Nodes and the commands of backups and restores pass it the setting.
- **Cost:** A proxy that does not reach the bucket must be opened to it before the upgrade. That of `make acceptance` took only `CONNECT`, and so stopped that check until it passed plain requests on.
- **Tests:** `TestRequestsPassTheProxy`
