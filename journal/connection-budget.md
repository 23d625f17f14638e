# One rule for a node's limits

## Problem

Each of a node's pools admitted requests in arrival order, and had its own exemption for light clients: 8 small requests beyond the limit, half of the limit for one
connection, or an equal part of the last quarter. Two scenarios still refused an idle client: [a commit above 4 KiB](bugs/many-connections-fill-node.md), and
[reads of several shards](bugs/split-reads-fill-node.md). Sessions and waiting transactions had no exemption.

## Options

| Option | Result |
| --- | --- |
| A fixed budget for each connection | Not built. With 10,000 connections it either exceeds the node's memory or starves the one engine that a node usually serves |
| A full pool evicts from its largest holder | Not built. It needs a scan of all connections for each refusal, or an ordered index that every request updates |
| **A full pool evicts from any holder above the equal share** | Both scenarios pass. A refusal is one lookup, and the search for a victim resumes at the previous one |

Eviction takes the newest request, so the remaining commits of a session keep their order. The same class bounds held commits, validations, session requests,
waiting transactions, waiting reads and the parts of reads in flight.

## What it does not replace

Pools stay separate, because a flood of one kind must not displace another: a transaction that has read needs its commit admitted. The limits on bytes in sockets
(`FrameBudget`, `ReplyBudget`, the reply window of `ReadLimiter`) have nothing that can be evicted, and `ValidationScheduler` and `SendWindow` decide order, not admission. Watches keep their own quota.

## The resulting limits

| Resource | Limit | Beyond it |
| --- | --- | --- |
| Held commits of a node (shared) | 65,536 or 256 MiB, for 10 s | `overloaded`, or `no_leader` at the timeout |
| Its validations, and each kind of session request (shared) | 32,768 or 128 MiB | `overloaded` |
| Its waiting transactions, and its waiting reads (shared) | 65,536 or 64 MiB each | `overloaded` |
| Its reads in flight (shared) | 65,536 or 256 MiB | `overloaded` |
| One client's reads in flight, and their replies | About 8 MiB each | Its reads wait |
| Unsent replies of a node | 32 MiB for one client; 128 MiB for all | `overloaded` |
| Unsent updates of cached ranges | 24 MiB for one client; 128 MiB for all | The ranges subscribe again |
| The leader's queue | 65,536 requests or 256 MiB | `overloaded` |
| Queued reads of a table server's read thread | 65,536 or 32 MiB that start a transaction, and as many others | Another replica, then `overloaded` |

One client may use all of a *shared* limit. Once that is reached, a client below its equal share displaces the newest requests of the clients above theirs,
which get `overloaded` and send them again.

| Resource | Limit for each server | Beyond it |
| --- | --- | --- |
| Client connections | `--max-connections` (10,000), and less than half of the open-file limit | Refused with `overloaded`. |
| Admin and server connections | 1,024 and 16,384, counted apart from clients | The same. |
| Handshakes in progress | 1,024, each for 5 s | The oldest one of the IP address with the most is closed. |
| The first message | 4 KiB, within 30 s | Closed. |
| A client's frame | 40 MiB, which holds the largest transaction | Closed before it is buffered. |
| Incomplete frames of all clients, where over 16 KiB have arrived | 256 MiB | The oldest frames, up to 128 MiB, continue. Of the others, the connection that has sent nothing for longest is closed with `overloaded`; the client sends again. |
| Fields in a client's frame of 256 bytes or more | 16,384, of which 16 unknown; a singular field once | Closed before it is parsed. |
| A connection's status requests that wait for the next collection | 16 | Closed. |
| A connection's watches, counted once for each shard that they overlap | 1,000,000, and 100,000 new ones a second | `overloaded`; the client tries again. |
| A connection's new subscriptions | 100,000 a second, after a burst of 1,000,000; long keys count once per 128 bytes | Refused; the client tries again. |
| Replies that a client has not read | 32 MiB | Reads get `overloaded`. Closed at 64 MiB. |
| Unread replies of all clients, other than rows | 96 MiB | The connections with the most are closed, until 72 MiB remain. |
