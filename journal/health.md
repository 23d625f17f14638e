# Health

## Problem

`status`, `wait`, readiness and the alert rules each had their own conditions, and all of them trusted what a server said
about itself. That fails in the cases that matter, because a broken server does not know that it is broken:

| Case | What the server said | Why |
| --- | --- | --- |
| Empty disk, nodes stopped | Ready | Its empty log named no members, so "unverified member" did not apply |
| Apply thread blocked | No lag | The same thread updates the applied point and the announced point |
| Shard being copied | Caught up | It applies new records during the copy; `wait` compared only versions |
| Shard without a readable replica | Every node ready | A node looked only at its route to the leader |
| Two processes with one name | Both fine | The list of servers was keyed by name |

On 05028c2, `test_replacing_three_disks_in_turn_keeps_every_row[wait]` ends with the shard lost. The variant that is gated on
readiness passed there: readiness did count missing shards, but not whether the copy was flushed.

In the other direction, a failed query counted as a failed server. A leader at `--max-connections` gave "there is no leader",
and a caller without the `admin` role got "the log has no quorum".

## Options

Only the third was built, so only it has figures.

| Option | Verdict |
| --- | --- |
| Add the missing conditions to each of the four places | They would diverge again, and self-reports cannot cover a server that is cut off |
| The leader computes health and announces it | No extra connections, but nothing is known without a leader, which is when `status` is needed. Two implementations would remain |
| Each server runs the collector and the function of `status` | Chosen. No protocol thread takes part, and a server without `--metrics-listen` pays nothing |

A server queries itself and the table servers, but no other node: 40 nodes would otherwise exchange 1,600 queries a second.
Connections stay open between rounds. Idle CPU with 20 nodes, 6 table servers and TLS, in percent of a core, three alternating
runs of 8 s on a shared and busy machine:

| | Node | Table server |
| --- | --- | --- |
| Without `--metrics-listen` | 1.80, 1.79, 1.94 | 3.74, 3.91, 4.26 |
| With it | 1.92, 2.33, 2.34 | 4.58, 5.57, 5.50 |

The price is freshness: readiness follows a change after about 1 s instead of 250 ms, and later while a table server is
silent or lagging, since a round waits for it.

## Lag

A limit in records (10,000) never triggers on a quiet cluster, and one sample cannot tell a stuck server from one that is a
millisecond behind. The collector therefore takes the highest committed index that any table server reports, and asks those
below it again for up to 1 s. This needs no code in the server and covers every cause. The nodes' indexes are left out: without
a leader, a commit that only a node knows reaches the replicas with the first read, and every shard would look unreadable.

Requiring every shard to be flushed would have delayed each new cluster by its first flush, so it applies only to a server
that has copied rows. Rows that came from the log are replayed after a crash.

## A log of one member

Reporting it was not enough: no command added a member, so `wait` would never have returned. The leader now grows the log to
three, as it does with shards, by the learner steps of a replacement. It starts only when three servers work, because two
members tolerate no more failures than one.

At first that also overrode `--log-replicas 1`, a documented option. `init` now records it in the topology if three servers
were available, because only then is it a choice. An older cluster has no such record, and grows.

## A mistake

The first version listed a server under `tables` as soon as it was connected to a log replica. A cluster test took that as
"has joined", as a script would, and its `drain` was refused. Such a server now appears only under `problems`.

## Certificates

Checking the issuer and the key usages by hand would miss whatever else OpenSSL enforces. The server instead performs a
handshake with itself in memory. That also rejects a wrong `keyUsage` and an unknown critical extension, which nobody had listed.
