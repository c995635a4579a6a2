# Full-size runs of version 5

## Questions for separate machines

One 32-core machine can run the consortium only with 64 clients a study. It can run three sites only through a proxy, with one disk for all nodes, and it cannot drop unsynced writes.

1. With 2,000 clients a study, how long is a round beside its limit, what do the machines wait for, and how many clients survive each round? [The last table](where-the-time-goes.md#the-main-job-at-full-size) is of older code.
2. When the leading site of three silently loses power, another ledger machine reboots meanwhile, and a second site is later cut off, does every promise hold? Which rounds are lost, and why? No such run has had a verdict.

Both are asked before and after the next changes of coordination.
