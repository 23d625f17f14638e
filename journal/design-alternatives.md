# Node cache, log relaying and io_uring

## Problem

Three costs looked avoidable on paper: the round trip of each action to a shard replica, the leader's three copies of each
record, and one `send` call per connection and loop iteration. Commit 8a529c6 holds a prototype against each, and 8e1ffac
removes them. An environment variable on all servers selects one.

| Variable | Design |
| --- | --- |
| `TILLERKV_NODE_CACHE=1` | A node caches point reads and its own writes. The leader broadcasts the hashes of the written keys. |
| `TILLERKV_LOG_RELAY=1` | The leader sends records to one log replica, which forwards them. After 50 ms without its reply, another one relays. |
| `TILLERKV_IO_URING=1` | All sends of a loop iteration are one io_uring submission. |

## Choice

None is adopted. Reads go to the shards, the leader sends to every replica, and sockets use epoll and `send`.

| Design | Gain | Cost | Reconsider when |
| --- | --- | --- | --- |
| Cache | Up to 28% of the reads hit after 2 minutes; 68% when fully warm. No latency gain beyond the noise at 60,000/s. | 55% more bytes from the leader, about 100 MB more per node, and a cache that empties with each leader change | Traffic is read-mostly, or shard replicas are far from the nodes |
| Relay | 63% fewer bytes from the leader | A higher median in all six pairs of runs, by 24 to 80%. No higher peak. A stall when the relay fails. | The leader's link is the limit and the replicas' links are faster |
| io_uring | None measured | A dependency, and a second send path | System calls dominate a profile |

## Method

Two groups of 14 virtual machines ran `arcade` with 2,000,000 actors: 3 table servers with 8 cores each, one node alone
on 8 cores that was elected first, and 10 machines with 4 cores, each with 4 nodes and the load of their actors.
The designs alternated, three times each, with a restart of all servers and the same data. Compare only within a table.

- `a / b / c` are the three runs in order. Latencies are the median of the 10 load processes' percentiles.
- CPU is that of all server processes per commit. Leader bytes are those of its machine, and omitted if the leader changed.
- Peak is a closed loop with 8,000 actions in flight. The Zipf exponent is 0.6 unless stated.
- One verification after each group's runs covered its `arcade` commits. Both passed. The repeated kills and the runs with
  50,000 actors came later, and are not covered.

**The machines were noisy.** Traffic passed through user-space tunnels, and other guests took up to 4 of a machine's 8 cores.
The default's median was 10 to 25 ms at 20,000 commits/s, far above the floor of 4 ms. Only large differences mean anything here.

The first layout failed: 5 machines with 8 nodes each, and 2 for the load. Its median at 60,000/s was 30 to 70 ms. The hottest
actor runs 72 serial actions per second, so its backlog outlasted each run and the next could not start. The second layout was
not fast enough for that actor either, which is why most runs at 60,000/s use an exponent of 0.4.

## Relaying and io_uring

| Load | Design | p50, ms | p99, ms | CPU, µs | Leader CPU, µs | Leader, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000/s, 10 s | Default | 14.4 / 13.4 / 11.2 | 42.8 / 30.4 / 22.9 | 520 / 467 / 418 | 32.6 / 35.3 / 35.3 | 27.9 / 28.3 / 28.3 |
| | Relay | 20.5 / 22.0 / 18.4 | 49.1 / 44.1 / 46.6 | 438 / 417 / 430 | 33.8 / 33.7 / 33.0 | 10.4 / 10.4 / 10.4 |
| | io_uring | 15.8 / 19.2 / 13.1 | 36.5 / 41.3 / 31.6 | 451 / 549 / 438 | 36.1 / 33.6 / 36.9 | 28.0 / 27.9 / 28.1 |
| 60,000/s, Zipf 0.4, 20 s | Default | 26.0 / 28.4 / 22.1 | 57.1 / 62.4 / 45.6 | 219 / 249 / 257 | 15.2 / 15.3 / 15.5 | 80.5 / 80.7 / 80.7 |
| | Relay | 46.8 / 35.1 / 34.6 | 345.5 / 90.5 / 84.9 | 248 / 242 / 259 | 14.2 / 14.7 / 13.9 | 30.9 / 28.8 / 28.8 |
| | io_uring | 25.3 / 32.4 / 26.6 | 54.2 / 62.6 / 103.6 | 253 / 248 / 270 | 15.4 / 15.1 / 14.9 | 80.8 / 80.6 / 80.5 |

| Load | Design | Commits/s | CPU, µs | Leader, MB/s |
| --- | --- | --- | --- | --- |
| Peak, 15 s | Default | 117,700 / 108,900 / 119,400 | 157 / 172 / 168 | 157.2 / 145.1 / 158.8 |
| | Relay | 59,800 / 113,300 / 100,200 | 244 / 181 / 167 | 31.1 / 53.2 / 82.8 |
| | io_uring | 119,600 / 116,700 / 107,000 | 151 / 154 / 161 | 159.5 / 155.4 / 128.8 |

The guess was that relaying raises the peak, because three copies limit the leader to about 180,000 commits/s. The peak
was below that limit, with the table servers 60 to 80% busy. Relaying only moves two copies to a machine that also serves
reads, and adds a hop to every quorum. The prototype's 50 ms limit is near the latency at peak, so the relay also changed
during runs; a tuned version might lose less.

io_uring saves system call entries, but each send still runs the TCP stack. CPU per commit stayed within the default's spread,
except at peak, where it was 4 to 11% lower with no more throughput.

Blind writes of 16 KiB from 160 threads, for 10 s, are the case that should favor relaying:

| Design | Commits/s | Leader, MB/s |
| --- | --- | --- |
| Default | 7,500 / 4,700 / 5,100 | 287 / 195 / 210 |
| Relay | 5,200 / 3,100 / 6,900 | 125 / 94 / 152 |

The leader sent 1.3 to 1.8 copies instead of one, as it served a lagging replica directly.

### When the relay fails

The first replica by name was killed or paused for 3 s, at 10,000 commits/s. The figure is the worst node's stall, in ms.

| Fault | Default | Relay |
| --- | --- | --- |
| Pause | 72 / 88 / 111 | 110 / 147 / 113 |
| Kill | 148 / 118 / 1,180 | 3,521 / 241 / 5,158 |
| Kill, repeated in the other group | 323 / 976 / 153 | 425 / 68 / 91 |

A pause costs up to 60 ms more, as the 50 ms limit predicts. The kills decide nothing. In the first series, all but the
first run followed the large writes, and one of the two surviving replicas was still behind. In the second, the leader changed
in every run of both designs once only two replicas were left. The cause of the two stalls above 3 s was not isolated. It
was not confirmed that the first replica was still the relay at each fault.

## Node cache

The steps of each run were, in order: 3,000 in flight to warm the cache, 20,000/s, Zipf 0.4, peak, and 60,000/s. The leader
often handed over its lease in this group, with both designs, because its own load raised its latency to the log. 2174ac5
has since made that handover slower.

| Load | Design | p50, ms | p99, ms | CPU, µs | Leader, MB/s | Hits | Leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000/s, 10 s | Default | 25.1 / 10.3 / 13.9 | 78.3 / 20.0 / 34.5 | 383 / 512 / 555 | 28.0 / 28.8 / 28.6 | - | 0 / 0 / 0 |
| | Cache | 13.0 / 13.8 / 14.2 | 31.9 / 29.1 / 26.0 | 526 / 560 / 503 | 45.0 / 44.1 / 44.2 | 28% / 21% / 24% | 0 / 0 / 0 |
| 60,000/s, Zipf 0.4, 15 s | Default | 56.0 / 25.4 / 38.7 | 585.8 / 174.0 / 293.0 | 214 / 287 / 257 | - / 80.6 / 81.1 | - | 1 / 0 / 0 |
| | Cache | 28.4 / 80.8 / 45.2 | 76.7 / 306.4 / 227.6 | 263 / 272 / 288 | 129.8 / - / 125.5 | 21% / 4% / 18% | 0 / 2 / 0 |
| 60,000/s, 10 s | Default | 45.3 / 64.0 / 44.2 | 165.6 / 640.1 / 169.4 | 224 / 266 / 267 | 81.2 / 80.8 / 80.8 | - | 0 / 0 / 0 |
| | Cache | 45.2 / 40.6 / 105.6 | 172.6 / 256.1 / 678.6 | 257 / 254 / 305 | 125.7 / 125.2 / - | 4% / 12% / 28% | 0 / 0 / 2 |

| Load | Design | Commits/s | CPU, µs | Hits | Leader changes |
| --- | --- | --- | --- | --- | --- |
| 3,000 in flight, 90 s | Default | 69,200 / 83,500 / 67,600 | 190 / 209 / 221 | - | 3 / 0 / 1 |
| | Cache | 77,900 / 66,000 / 62,200 | 236 / 249 / 249 | 17% / 11% / 14% | 0 / 1 / 1 |
| Peak, 15 s | Default | 96,200 / 75,600 / 84,500 | 178 / 210 / 226 | - | 0 / 2 / 0 |
| | Cache | 89,300 / 87,300 / 85,500 | 218 / 230 / 227 | 22% / 6% / 27% | 1 / 0 / 0 |

The guess was that actors mostly reread what their node wrote, so most reads would hit. But an action saves its round trip only
if *all* of its keys hit, and 40,000,000 state keys with this skew take far longer than minutes to warm. The 25% of actions that
read a range never hit. The leader meanwhile sends every written key's hash to all 40 nodes.

For the upper bound, 50,000 actors with an exponent of 0.2 warmed the cache completely. Only one pair of runs is usable: the disks
still held the first data set, and filled up, one of them during this pair. The later runs aborted, so verification lacked their
increments and failed (the counters exceeded the incomplete expected sum).

| Load | Design | p50, ms | p99, ms | CPU, µs | Leader, MB/s | Hits |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000/s | Default | 16.3 | 37.2 | 338 | 27.5 | - |
| | Cache | 11.4 | 28.3 | 356 | 35.9 | 68% |
| 60,000/s | Default | 23.7 | 58.1 | 165 | 80.3 | - |
| | Cache | 22.2 | 58.0 | 165 | 102.7 | 68% |

Even at 68% hits, the cache saved no CPU and little time at 60,000/s: the table servers' share fell from 59 to 40 µs, and the
nodes' rose from 106 to 125 µs. The prototype is also incomplete. It ignores `clear_range`, and caches its own writes only for keys
that have one writer.
