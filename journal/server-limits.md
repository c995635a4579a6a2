# Bounding connections, memory and warnings at every server

## Problem

Only the ledger bounded its calls, and no role bounded its connections. An overloaded aggregator ran out of descriptors, which it
also needs to reach the ledger, and logged every aborted handshake.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Stop accepting at a limit (`netutil.LimitListener`) | One hospital's connections would lock out the others, and Raft peers |
| A fixed quota for each hospital | Hospitals have from one to thousands of agents |
| Decide during the handshake | `VerifyConnection` runs before the client has proved its key, and an alert carries no retry delay |
| **Decide at the first request,** and evict from the hospital with the most | A refusal keeps its reason, and needs no configuration |

A refused join or upload wastes training, so aggregators and trustees also shed whole rounds: at the open, and at the nonce.

## Measurements

`go run ./experiments/roleoverload "$PWD/bin/pomona"` gives each process 1,024 descriptors, `GOMEMLIMIT=1GiB` and two threads. For 15 s,
3,000 callers of one principal abort handshakes and hold requests of 2 MiB, while a bystander calls on new connections, 100 ms
after its last answer. "After" is 10 s later. One run each, side by side on a busy machine; each cell is before → after the change.

| Role | Descriptors | Peak MiB | MiB after | Log lines | Bystander's calls served |
| --- | --- | --- | --- | --- | --- |
| Aggregator | 999 → 525 | 1,697 → 690 | 918 → 63 | 9,738 → 86 | 1 of 2 → 25 of 25 |
| Trustee | 1,024 → 524 | 2,999 → 737 | 827 → 39 | 10,339 → 109 | 1 of 7 → 58 of 60 |
| Relay | 1,024 → 524 | 4,289 → 709 | 53 → 43 | 10,073 → 83 | 2 of 3 → 81 of 81 |
| Ledger | 1,024 → 535 | 1,188 → 406 | 800 → 406 | 6,718 → 42 | 4 of 4 → 84 of 84 |

The peak is over five times the 128 MiB of admitted calls, which is why those get only an eighth of the memory. The ledger's
calls have their own limit, whose refusals force no collection, and it had not returned its memory after 10 s.
