# TLS, roles and commit point tags

## Problem

Anyone who could connect could take the lease. The fix had to leave the plaintext path as it was, keep one `recv` and one
`send` per connection and iteration (see event-loop.md), and stay out of the protocol logic, which the simulator runs.

## Where TLS runs

Only the chosen design was built (commit bd9a6de). The others were rejected by reasoning, and have no numbers.

| Option | Verdict |
| --- | --- |
| `asio::ssl::stream` | The loops do not use Asio, and it sends each 16 KiB record by itself. |
| OpenSSL on the socket | One `write` per record, and `write` raises SIGPIPE in a client's process. |
| Kernel TLS | Needs a kernel module, and so a second path where that is missing. |
| Memory BIOs | Right system calls, but one more copy in each direction, and buffers that keep their peak size. |
| A BIO over the connection's own buffers | Chosen. The frames of one iteration are encrypted together and sent once. Plaintext pays one branch per frame, read and write. |

Handshakes run on the connector thread, one record at a time, so that no frame is read ahead. In TLS 1.3 the client
finishes before the server has checked its certificate. The server therefore repeats the preamble as its first record:
that reports a refused certificate or a full server as a failure to connect, and authenticates the service.

The limits count connections by role, not by service, because a client's certificate can ask for any service. A full
table of handshakes drops the oldest one of the busiest IP address. Refusing new ones instead would let idle sockets lock
out servers.

A first limit of 24 MiB on a client's frame was wrong: the client does not merge writes to one key, and an operation that
counts as 1 byte takes 4, so a valid transaction can take 40 MiB.

## Forged commit points

A read carries the newest commit point that the client has seen, and a log replica that holds that record advances its
commit index. A read-only client could name a record that is still in flight, and make a shard apply it.

| Option | Verdict |
| --- | --- |
| Ignore a client's point | A version acknowledged just before the leader's death is unreadable until the election ends. |
| Ask a quorum whether it holds the record | A round trip, and no proof if the leader's machine also held one of the two copies. |
| A keyed tag | Chosen. SipHash of version, epoch and index: 0.05 to 0.08 µs for each new point, and checked only if the client is ahead of the node. It needs one shared secret. |

A wrong tag is refused as `unavailable`. Dropping the point instead would silently serve a snapshot older than the
client's own commit while the secret is being replaced. The simulator runs with tags.

## Cost

One 32-core AMD EPYC machine, **shared, at a load average of 77 to 174**. Only CPU time means anything here, and it still
depends on how large the batches happen to be. 8 nodes, 3 table servers, 100,000 actors; the modes alternated.

```sh
python3 -m bench.throughput --steps rate:10000:8 concurrency:1000:6 --actors 100000 --cluster "--nodes 8 --tls"
```

| µs of CPU per commit | Plaintext | TLS |
| --- | --- | --- |
| Servers, 10,000 commits/s | failed, 180, 174 | 188, 200, 178 |
| Client, 10,000 commits/s | failed, 46, 47 | 46, 47, 43 |
| Servers, 1,000 in flight | failed, 61, 54 | 63, 70, 85 |
| Client, 1,000 in flight | failed, 14, 13 | 14, 16, 18 |
| Commits/s, 1,000 in flight | failed, 38,239, 33,138 | 34,905, 32,426, 25,751 |

The first plaintext run met a rise of the load average from 77 to 154. It had 15 elections, reached 2,472 commits/s, and
its second step gave no result. The plaintext path was not timed against the code before TLS.

In memory, by thread CPU time, three runs:

| Operation | µs |
| --- | --- |
| Encrypt and decrypt 100 bytes | 1.3 to 2.1 |
| 1,000 bytes | 1.8 to 2.1 |
| 16,000 bytes | 10 to 14 |
| One side of a handshake | 2,400 to 3,100 |

The first guess for the handshake was OpenSSL 3.0's certificate decoder. A profile put that at 8%, and 80% in curve
multiplication, mostly for the key exchange: this machine's `openssl.cnf` prefers P-384, which has no optimized code in
3.0. The choice of group is left to that file, which is where an operator sets such a policy.

## Many handshakes at once

`tillerkv chaos --nodes 40` passed five times with `--tls`, with median failover stalls like plaintext's in the four that had a plaintext pair (kill: 31 to 35
against 23 to 34 ms; pause: 320 to 341 against 319 to 339 ms). The first of these runs had one stall of 4.6 s, which did
not recur and has no known cause. In another, the cluster took more than 5 s to start.

A table server that starts gets several handshakes from each node, and they progress together. A channel's idle timeout (1 s
between servers, 300 ms for a client) included the handshake, so a long queue could make every peer abandon its attempt and
start another. Now the idle time does not count from the peer's preamble to the end of the handshake, which has its own
5 s. The cost: a server that is paused inside that window holds the attempt for up to 5 s. Starting 40 nodes and 4 table
servers took 3.3, 2.5 and 1.4 s before, and 2.3, 1.7 and 1.6 s after, which is within the noise.
