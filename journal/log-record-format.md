# Log record format 3

## Problem

A log member filtered each record once for each follower, so its work grew with servers times mutations. A commit also had no time,
client ID or annotation. [src/protocol/log_record.h](../src/protocol/log_record.h) has the new layout.

## Who groups the mutations

| Option | Result |
| --- | --- |
| The leader, by its shard map | Not built. It adds work to the thread that decides commits, and a member must still filter when the maps differ |
| **Each log member, in one pass, by the ranges that its followers sent** | No maps need to agree. Keys and values are stored apart, so the pass parses only keys |

`fan_out_benchmark`, in µs for a record of 12 commits with 1,800 shards, on a shared and loaded machine:

| Servers | 3 | 12 | 48 | 150 | 450 |
| --- | --- | --- | --- | --- | --- |
| 32570ad | No filter | 97 to 101 | 258 to 299 | 504 to 641 | 1,080 to 1,480 |
| Format 3, first version | 4 to 6 | 29 to 37 | 35 to 43 | 45 to 50 | 44 to 56 |

A message to a follower costs a further 20 to 24 µs of system calls. From 18 table servers on, four threads therefore send them, in
paced rounds. That part has run only in the simulator.

## Size

An `arcade` commit takes 388 to 399 bytes on the leader's link, and the disk stores the same bytes. Before, it took 375 to 380 on the
link and 423 on disk. Keys no longer share prefixes across commits, so that a commit can be copied without its neighbors.

## Cost

32570ad and 9f1137e on an idle machine of 32 cores. The range has other changes too.

| | 32570ad | 9f1137e |
| --- | --- | --- |
| Stateless peak, 1,000 commits/s | 258, 287, 288 | 265, 269, 280 |
| Cached peak, 1,000 commits/s | 244, 245, 252 | 221, 230, 232 |
| Client, stateless; cached, µs per commit | 18.2; 31.1 | 20.4; 33.8 |
| `shard-apply` threads | 5.9 | 6.9 |
| Lease threads of standbys | 2.0 | 2.7 |
| `node`; `peer-io` threads | 10.0; 2.2 | 9.4; 2.8 |

A small cluster therefore gains no throughput. In a profile, the encoding of requests was 4.4% of the client, and the conversion of
entries 3.5% of a standby and 2.8% of a table server. The encoders have since checked their capacity once for each entry; that gain is
not measured.
