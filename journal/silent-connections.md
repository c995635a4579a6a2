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
