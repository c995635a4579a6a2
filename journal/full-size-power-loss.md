# The main job through a site's power loss, and its restore

## Questions for separate machines

One 32-core machine cannot run 2,000 clients a study, or drop unsynced writes. [Earlier runs](full-size-runs.md) had either the full load without a fault, or three sites with 64 clients a study. None was restored.

1. When the site that leads the ledger's groups loses power under the full load, does the checker find a violation? How long do rounds stop, how many are lost or have few clients, and do holds end within 60 s?
2. What does `status` say? Does the site catch up when it returns, and what does that cost the others?
3. After the loss of every ledger node, how long does a restore from that archive take, and with how much memory?
4. Does the restored ledger have every released version, does it understate any patient's spend, and do rounds continue on it?
