# Retries while a group is down

The queue described here has since become the [retry budget](overload.md), whose permits double after an outage.

## Problem

In `faults_groups.json` a decision group is cut off for 70 s, while 500 transactions a second are addressed to it and each is retried
for 10 s. So about 5,000 calls are pending. Each of them tried every node, backed off for at most 250 ms, and started again. The four
reachable nodes spent 47 to 79% of a core each on refusals. Calls that waited on the three silent nodes also used up the
client's 64 hedges.

Losing one group must not stop the other, and here it did, through load alone. The overload outlasted the fault.

## Options

| Option | Assessment |
| --- | --- |
| Longer backoff | The rate still grows with the number of pending calls, and every recovery is noticed later. |
| Fail at once while the group is down | Moves the retry loop to each caller. |
| One retry budget for the client | The lost group uses it up, and the other group's retries starve. |
| **A queue for each group and request type**, of which 16 calls run at a time | Chosen. The rate is bounded, and the queue drains at the service's speed. |

Only the last was built. A retry always queues. A first try queues only if a node has said that the request's own group has no leader.
The client cannot infer that from a failure: a reservation also fails when its only shard is down, and queueing all reservations
behind those would stop the healthy ones. A first try also ends after two refusals, where it used to ask every node.

## Result

| `faults_groups.json`, seed 19 | Before | After |
| --- | --- | --- |
| Median transaction latency 10 to 20 s after the partition | 10 to 12.6 s | 0.25 s |
| Commits that failed | 16,674 | 118 |
| On time in the partition's window; 14 of 30 studies are in the healthy group | 0.438 | 0.571 |
| On time outside the windows | 0.958 | 1.000 |

These two runs do not isolate the change. The first shared its cores with other work and the second had its own, and the second also
bounded the generator's polls. `TestOutageLoadDoesNotGrowWithPendingCalls` checks the bound itself.

## The backlog after a recovery

We were wrong that the queue drains at the service's speed. Sixteen calls of 50 ms are 320 a second, and 500 deadlines passed a
second. So each call got its slot just before its deadline, was interrupted, and left a reservation until its timeout of 30 s.

Now a queued call is not started in its last second, or the last quarter of a shorter timeout, and each success starts an additional call.

| Transactions that were pending when the partition ended | Before (seed 119) | After (seed 19) |
| --- | --- | --- |
| Committed or released | 172 | 4,152 |
| Expired without an owner | 4,741 | 81 |
