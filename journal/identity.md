# Identity and transport

## Problem

Masked aggregation hides an update only if the other clients in the sum are real. An operator that can create clients,
or replace the keys that it forwards between them, knows every mask but the victim's own, and the trustees reveal that
one. Ordinary mutual TLS, with one CA in the operator's hands, gives the operator exactly this ability.

The scale adds two constraints. A round has 2,000 clients, each with 16 to 32 neighbors, so verifying keys each round
would be expensive. A benchmark also needs 20,000 client identities, with their connections, in one process.

Figures are from a shared 32-core AMD EPYC virtual machine under other load, with Go 1.26.

## Who issues what

| Option | Outcome |
| --- | --- |
| One CA | Rejected: its holder can create clients. |
| A root CA with hospital intermediates and name constraints | Rejected: the root's holder can create another intermediate. URI name constraints also restrict only the host, not the path that holds the role. |
| All CAs in one `x509.CertPool`, then a check of the issuer | Rejected: correct only while no caller forgets the second step. |
| The claimed principal selects the one CA that may have signed it | Chosen. One function and one signature check (89 µs), with no chain building. |

None of the rejected options was built. A test has every CA sign every kind of principal, and expects exactly one or
none to verify. The manifest also refuses two CAs with one key, and two trustees at one hospital, since either would
silently merge two parties.

The manifest is JSON so that people can compare it, but the signatures cover a length-prefixed binary encoding. Signing
the JSON would have needed a canonical form, or broken on a changed line ending.

## Client keys

Verifying a signed key takes 236 µs: two signatures, and an X25519 operation that detects points of small order. For
2,000 clients with 32 neighbors that would be 15 CPU-seconds a round. With one key a day, named by its hash, a cached
lookup takes 30 ns.

Verification reads no clock. It compares the certificate's validity with the key's epoch, so a client and a trustee
cannot disagree about a key near an expiry. The cost is that a key stays usable until the end of the day on which its
certificate expires, although its owner can no longer connect.

## Buffers for vectors

The guess was that larger HTTP/1.1 buffers would make uploads cheaper. They do not. Three alternating runs of 700
uploads of 400 kB, counting both ends:

| Client read and write buffers | CPU per upload | Memory per connection |
| --- | --- | --- |
| 16 KiB | 1,150, 1,172, 1,156 µs | 84 kB |
| 256 KiB | 1,325, 1,186, 1,191 µs | 576 kB |

`crypto/tls` makes one system call for each 16 KiB record whatever the buffer above it holds. At 20,000 clients the
larger buffers would cost 10 GB, so they stay at one record. Merging records *below* TLS would save system calls, and
has not been tried.

HTTP/1.1 took 1.07–1.21 ms of CPU an upload and HTTP/2 1.22–1.48 ms, in two runs with one upload at a time. Vectors use
HTTP/1.1 for that, and so that they never queue ahead of a control call or a ping on a shared connection.

## Detecting a silent peer

A paused process still has its TCP connections accepted and acknowledged by the kernel, so TCP keepalives miss it.
Control connections send an HTTP/2 ping after 0.75 s of silence and wait 1.5 s. Training clients use 3 s and 6 s: at the
shorter interval, 20,000 idle clients would send about 27,000 pings a second.

Reading `net/http` showed two further problems. Without `MaxConnsPerHost`, every concurrent call to a new address starts
its own handshake. With a limit of 1, the waiting calls dial one after another, so against a paused peer the 50th would
fail only after 50 timeouts. The client keeps the limit, and gives a failed dial's error to every call that began before
it ended. Caching the error for a fixed time was rejected, because it also fails calls made after the peer is back.

## Ports for local clusters

A killed server must come back on its port, while other clusters start on the same machine.

| Option | Outcome |
| --- | --- |
| Bind port 0, close, and pass on the number | Rejected: another socket can take the port, at first and during each restart. |
| Pass a listening socket to the child | Rejected: connections to a killed server would be accepted and hang, unlike in a real crash. |
| Keep a socket bound with `SO_REUSEADDR`, never listening | Chosen. Linux assigns the port to nobody else, the server can still listen on it, and connections are refused while it is down. |

## Costs in the first release

On a shared AMD EPYC virtual machine with Go 1.26, from
`go test -run '^$' -bench . ./internal/identity ./internal/net/transport`:

| Operation | Cost |
| --- | --- |
| Issue a credential | 172 µs |
| Verify a certificate | 89 µs |
| Verify a client key: the first time; again; by key ID | 236 µs; 0.5 µs; 30 ns |
| Verify a chain of 100 manifests with 60 hospitals and 7 trustees (876 kB) | 136 ms |
| Connect and make a first request, both ends | 2.4–2.9 ms |
| Memory of an idle connection, both ends: HTTP/2; HTTP/1.1 | 61–73 kB; 38–39 kB |
