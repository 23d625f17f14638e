# The leader's link

## Problem

Each commit left the leader three times. At a peak of 167,000 commits/s on separate machines, the leader sent about 220 MB/s,
while its lease thread was 45% busy.

A stateless `arcade` commit is 423 bytes in the log: 295 of incompressible values, 59 of keys, 52 of client row, and 17 of lengths
and versions. So smaller records can gain at most 30%, and fewer copies more.

## Smaller records

[Record format 3](log-record-format.md) has since replaced this encoding.

| Option | Bytes per commit | Cost on the lease thread |
| --- | --- | --- |
| None | 423 | |
| LZ4 on each record | 347 | 0.7 to 0.9 µs per commit, a quarter of the thread's time |
| **Each key without the prefix that it shares with the previous one** | About 363, computed from the same records | 3.5% of the thread's samples |

The prefixes include 25 of the 32 bytes of a client row's key, because a node's batch keeps one client's IDs together.

LZ4 would also shrink values that are compressible. It was built, and kept in no commit: the rate of commits then exceeded what the link
carries uncompressed, and in the simulator a lagging replica, which is refilled with uncompressed records, never caught up.

The encoding exists only on this link. A replica expands it at once, and the record's own checksum verifies the expansion, so the
stored format and all readers are unchanged. A client can encode a length with needless bytes; such a record is sent as it is.

Standbys use keys and client rows only. Without user values a commit is about 125 bytes for each of them, instead of 423.
The limit on a standby's lag counts these bytes, so it now allows about three times as many commits.

## Fewer copies

| Option | Copies from the leader; in all | Further hop | Loss of one member |
| --- | --- | --- | --- |
| To every member | 3; 3 | None | No stall |
| A chain | 1; 3 | One | Stalls until it is detected. Not built |
| To two, of which one relays | 2; 3 | None | Stalls if it is the relay. Not built |
| Halves and their parity, exchanged by the members | 1.5; 4.5 | One | No stall. Not built |
| **To two, and both relay** | 2; 4 | Only after a loss | No stall |

A relayed append is a delayed copy of one that the leader could have sent, so the protocol needs no new rule. The third member still gets its
heartbeats from the leader and answers it directly. The leader stops sending records to it only once it reports both streams, so a
partition between the members costs nothing. A stream can overtake the leader's own appends at the start, and is buffered until they arrive.

## Results

Separate machines, one run of 10 s each, in this order, shortly after a restart of all servers. These are indications: the table
servers were warming up and merging, and the runs were not repeated or verified.

| Load | Design | Commits/s | Median; p99, ms | Leader's output, MB/s |
| --- | --- | --- | --- | --- |
| Stateless peak, 12,000 in flight | Direct, whole keys | 114,000 | 87; 654 | 182 |
| | Direct | 136,000 | 84; 197 | 162 |
| | Relay | 143,000 | 80; 173 | 127 |
| Cached sessions, 60,000/s | Direct, on another leader machine | 60,000 | 16.5; 36 | 74 |
| | Relay | 60,000 | 18.9; 44 | 51 |
| Cached sessions, 130,000/s offered | Direct | 109,000 | Overloaded | 161 |
| | Relay | 108,000 | Overloaded | 109 |

The relay removes a third of the leader's output. At a moderate rate it is slower, because a commit then waits for two given members and
not for the faster two of three. It therefore starts at 48 MB/s, about 110,000 commits/s. That threshold is a constant between
the two measured loads, not a measurement of the link.

**The guess that the link was the only limit was wrong.** With a third fewer bytes, the cached rate did not rise. The leader's machine was 77% busy
in both runs and its lease thread 70 to 75%, at about 6.5 µs per commit. In an overloaded run on loopback, 38% of that thread's samples
were key comparisons and the conflict index's hash chains, which grow with the age of a snapshot.

## One copy

At 300,000 commits/s, two copies are about 250 MB/s of a 300 MB/s link. On 46 machines that saturated at 155,000/s, the leader sent 130 MB/s,
the two relaying members 156 and 105, and the third received 133. So d4ff626b replaced the design above.

| Option | Copies from the leader; from the busiest member; in all | Loss of one member |
| --- | --- | --- |
| To two, and both relay | 2; 1; 4 | No stall |
| A fixed chain | 1; 1; 3 | Stalls until it is detected. Not built |
| **Each append to one member in turn, which relays it** | 1; 2/3; 3 | One stall below 20 ms |

**The receiver detects a loss.** A timer on the leader cannot tell a lost relay from a slow disk or from a queue on its own link, and a resend would triple the traffic just when
that link is full. A member instead reports that a later request has waited 12 ms for its predecessor, which no common delay causes. The leader sends its position directly every 4 ms, so that a later request exists.

The scenarios found two mistakes. After a gap, the member at once received through the next source, so the stalls of several failed paths added up to 41 ms of latency. And each append
restarted the timer of the position, so a member that was no source heard nothing until the window was full: 35 ms. Now it is 25 ms, against 9 without a fault.
The random simulation found [a third](bugs/rewind-behind-catch-up.md).

On one idle 32-core machine, with 8 nodes and the mode forced by a switch, in three runs:

| µs per commit at 60,000/s | Direct | One copy |
| --- | --- | --- |
| The leader's thread | 9.9; 10.2; 11.7 | 9.3; 8.9; 9.4 |
| The three `log` threads | 14.0; 14.8; 16.8 | 18.3; 17.3; 18.3 |

The peak there did not change beyond the noise. At 160,000 commits/s, a paused member stalled commits for 15.5, 17.9 and 18.2 ms.
That stall and the hop are the price, so the threshold of 48 MB/s stays.

## Why the relay did not hold under load

At 207,000 commits/s on separate machines the leader sent 234 MB/s, or 2.5 copies. The simulator reproduces that with the log's rate, the windows and each machine's link at 1/30 of
those at 300,000 commits/s, if each member stalls about three times a second, as those hosts do. Two rules took members out of the relay:

- **A record that was 12 ms late counted as lost.** Each report cost a resend, 50 ms of three copies and 250 ms without that source. The copies filled the leader's link, the queues made further records late, and the state sustained itself.
- **A member that was 512 KiB behind the commit point left the relay.** That is the window of a catch-up, and 4 ms of the log. The member then needed a copy of its own until it had caught up.

The rule now is that **late is not lost**. A member reports a gap only after twice the lateness of the latest recent record that did arrive, from 12 to 100 ms. A record that arrives after its resend counts too.
A member stays in the relay until it is a whole window of 8 MiB behind. A flush of over 1 MiB is relayed in parts, where it was sent three times.

Cells are the leader's copies and the p99 in ms, in three seeds of 4 s. "Deposed" means that the leader under test lost its lease, so that its copies say nothing.

| Longest stall | 20 ms | 40 ms | 80 ms |
| --- | --- | --- | --- |
| Before | 1.5 to 3.0; 556 to 1,446 | 2.9, 3.0, deposed; 1,114 to 1,354 | 2.1, deposed twice; 514 to 2,472 |
| Only the larger window | 2.0, 3.0, deposed; 535 to 1,416 | 1.7 to 3.0; 890 to 1,437 | 1.9, 3.0, deposed; 553 to 1,442 |
| Only the adaptive timeout | 1.07 to 1.16; 56 to 127 | 1.15 to 1.40; 59 to 149 | 1.8, deposed twice; 311 to 652 |
| **Both** | **1.03; 23 to 33** | **1.03; 48 to 85** | 1.12 to 1.70; 213 to 677 |

"Deposed" is inferred from too few copies for the latency; those runs were not traced.

A wrong guess: timing a gap only from a request that came directly from the leader, which proves that no direct record is missing, changed nothing, and was not kept.

**The price** is that a commit waits for a stalled source for as long as such stalls usually last, up to 100 ms instead of 16. Stalls of 80 ms, which cover a third of the time in this test, still cause resends.

## At most 1,000 writes a second

From 64 processes on, the leader flushes its log connections at most once a millisecond. Limiting only the batches, in `AppendWindow`, would have left the commit indexes and the confirmation rounds as packets of their own.
A commit waits up to 1 ms longer. `LogRelayTest.LargeClusterGetsOneWritePerMillisecond` counts the writes.

## Slow members

With the rules above, the leader still sent two copies on separate machines when the hosts took 40 to 65% of the CPU time of two members. The causes were inferred from the code, and reproduced in the same simulation.

| Cause | Rule |
| --- | --- |
| A member with a long queue of relayed records called the oldest of them late | A record is late only while the member's log does not grow |
| Every member waits for the queue of a slow source | A member that has not answered the last confirmed round of heartbeats is a source only if there is no other |
| A member that has left the relay gets its own copy from the leader | The leader asks the other members to relay chunks of their committed records to it. Such an append is again one that the leader could have sent, so it needs no fencing of its own |

Cells are the leader's copies and the longest commit in ms, in three seeds. All rows have the first rule, which was not measured alone.

| | A member that receives 79% of the log's rate at most | A member returns after 2 s | Stalls of up to 80 ms |
| --- | --- | --- | --- |
| Neither other rule | 1.9, 1.9, deposed; 1,167 to 1,471 | 2.0 to 2.7; 1,651 to 1,807 | 1.13 to 1.22; 213 to 331 |
| Only the choice of sources | 2.0, 2.1, deposed; 1,248 to 1,635 | 2.3 to 2.8; 1,751 to 2,038 | 1.03 to 1.09; 144 to 233 |
| Only the catch-up from peers | 1.03 to 1.11; 11 to 232 | 1.03; 30 to 36 | 1.16, deposed twice; 337 to 1,223 |
| **Both** | **1.03; 11 to 12** | **1.03; 31 to 82** | 1.02 to 1.46; 149 to 818 |

The last column's worst seed had 1.73 copies and 1,205 ms with the final window. While one member catches up, a gap at either of the other two makes the leader send to both, which fills a link that carries 2.2 copies.

The first version relayed chunks of 1 MiB in the scaled simulation, where they delayed the source's acknowledgements by 110 ms. The size is now an option, so that the test scales it too.

**Limits.** One chunk is requested at a time, behind the leader's appends, so a leader whose link is full feeds a member slowly. A learner, a log below 32 MB/s and a [compressed one](log-compression.md) still catch up through the leader.
A feed that makes no progress for 1 s falls back to that too.
