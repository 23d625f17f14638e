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
