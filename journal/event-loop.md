# The event loop

## Problem

A commit passes through about 8 messages and has a budget of 50 µs of server CPU. System calls should dominate the cost
of a message, so the loop must make few of them, and must let messages share them.

## Options

**Asio for everything.** This was the plan. Reading Asio 1.22's `epoll_reactor::start_op` showed that neither way to read is
free: `async_read_some` first tries a speculative `recv`, which fails with `EAGAIN` after the socket was drained, and
`async_wait` calls `epoll_ctl` each time. It also has no hook for "all ready input has been handled", which is when
batches form and output is written. It was built only as a minimal echo program, never as an `EventLoop`, so no commit
holds it.

**Level-triggered epoll for established sockets, Asio for establishing them** (chosen). Asio accepts, resolves, connects and
exchanges the preambles on a thread of its own, where a TLS handshake can follow without delaying a loop.

## Measurement

Echo of 200-byte messages between two threads over loopback, 1 s per run, the two programs alternating. The machine was a
32-core VM with a load average near 18 from other work, so differences below about 20% are noise. The epoll version
also parses and serializes each message and restarts a timer for it; the Asio version only copies bytes.

| CPU µs per message, three runs | epoll | Asio |
| --- | --- | --- |
| 1 connection, 1 message in flight | 39.2, 40.3, 49.7 | 37.3, 38.5, 43.1 |
| 40 connections, 1 in flight on each | 10.7, 9.0, 8.6 | 12.0, 10.3, 8.6 |
| 40 connections, 16 in flight on each (one run) | 0.69 | not measured |

| `strace -c`, 1 connection, calls per message | epoll | Asio |
| --- | --- | --- |
| `epoll_wait` | 1 | 1 |
| `recvfrom` | 1 | 2 |
| `sendto` | 1 | 1 |

Restarting a timer for every message added no call per message, because the `timerfd` is set only for an earlier deadline.

## Conclusion

The guess that the failed `recv` matters was not confirmed: its cost is within the noise. What costs is waking a thread
(about 30 µs here) and one send with its receive (about 9 µs). At 16 messages per write, a message costs 0.7 µs. The epoll
loop stays for its ordering, which forms those batches: read all input, run tasks and zero-delay timers, then write
once to each socket. Further gains must come from more messages per write and fewer wake-ups, not from the loop.
