# Noticing a connection that the network has dropped

## Problem

Vectors travel over HTTP/1.1, which has no pings, so a transfer that stalled without a reset lasted until the upload deadline.
An agent's call on a connection that a middlebox had dropped while idle failed after 9 s, and the default join window is 3 s.

## Options

Only the last two were built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| TCP keepalive or `TCP_USER_TIMEOUT` | A proxy acknowledges the bytes that it then discards, so the kernel sees a healthy peer |
| A deadline on each write, and one on the response | Buffers can hold a whole upload. The wait for the response then looks the same on a slow link and on a dead one. |
| Pings on idle connections | Need the middlebox's timeout, cost the servers in proportion to the agents, and miss a firewall's restart |
| Short timeouts after an idle time | A busy server would lose all of its connections when a round starts, and get their handshakes on top |
| **Heartbeats from the server** (`102 Processing`) | End to end. A request under 200 ms costs one timer on each side and no byte. |
| **A reused connection races a new handshake** after 0.5 s of silence | A slow server slows both, so its connections stay |

Heartbeats alone are not enough. An agent with a secret sample uploads at 0.85 of the window, on a connection that was idle during
training, and by default less than 4 s then remain.

The race costs one ping, in the same write as the request, and one pong for each call that follows a second of silence.

## Measurements

Four hospitals train a 4 MB model on a local cluster, one of them through a proxy that drops tunnels silently. One run of each.

| Fault | Before | After |
| --- | --- | --- |
| Tunnels idle for 3.5 s are dropped; training takes 4.5 s of a 9 s window | 3 of 4 rounds missed | None missed |
| The upload stalls after 1 MB, in a 60 s window | Not run | Not missed; the round takes 4 to 5 s |
| The download does | Not run | The same |

In the transport's tests the earlier code waited out each stall until the 40 s deadline. `BenchmarkVectorUpload` takes 8.2 ms of
CPU for both ends of a 4 MiB upload before (7.5 to 8.4) and after (7.8 to 8.7): medians of five alternating runs on a busy machine.

The receiver's minimum rate of 64 KiB in 3 s would cut a relay whose uploads share a slow link. It now applies only while other
uploads wait for a buffer.
