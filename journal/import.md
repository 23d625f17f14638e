# Import and restore without the leader

Figures are single runs on one 32-core machine whose load average was 40 to 80 from other builds, so CPU times count more than wall times.
The figures marked *reported* come from a model-labelled review of release 0.2.0.

## Problem

Every loaded byte passed through the leader and the log. The leader sent 2.9 times the data of a load, and a restore reached 112 MB/s with 97% of
the rows on three of twelve servers (reported). That extrapolates to 8 hours for loading 3 TB, however many servers there are. A prefix restore above
10 MiB was also not atomic.

## Where the state lives

| Option | Verdict |
| --- | --- |
| System rows | A new leader must read them before it can decide any commit, and a full restore replaces them |
| **The topology** | Chosen. Every leader and table server already has it, and lost ranges already block writes through it |

Each topology difference repeats all jobs, so a job stays small: the sample is never stored, and the checksums of the shards are dropped by the next topology.

Log format 3 had reserved an entry kind for the publication. It was not needed. The record carries the topology change and an ordinary `clear_range`
commit, so the conflict index, the standbys and the log's fan-out required no change. Only the shard writer and the watch notifier recognize it.

## Placement

| Option | Verdict |
| --- | --- |
| Declare the empty shards present on their new servers | A snapshot from before the reservation may see rows there, which the new servers lack |
| Stage on any servers, and switch the shard map at the publication | The same fault, and reads would need routing by version |
| **Ordinary moves, all started in one record** | Chosen. They copy almost nothing, and staging does not wait for them |

While a move still waited for the retention period, this made a 1 GB load take 63 s, of which staging took 6. Since copies carry their history, it takes 8 s.
On 30 servers, the 219 moves of 80 shards ended within about 2 s.

Waiting for the samples of all N parts would give the best boundaries, but parts could then not run in turn. Each part instead places the keys that no
earlier part spans. Parts with one span but different distributions are placed badly, and left to balancing.

Boundaries are frozen until the job ends. Following splits would have made a resent file differ from the first copy, and a duplicate of our own
indistinguishable from one in the input.

## Knowing that all rows are there

A list of all files would have 200,000 entries for 3 TB. A sum of row hashes needs none: it is independent of how rows are divided, so the sums of the
parts, of each replica's files and of its merged files can be compared directly. File names carry their sums. A replica therefore has no catalog that could
disagree with its directory, and a merge that a crash interrupts is repeated with the same names.

Rows travel packed, and each replica writes its own table file. Sending RocksDB files would save that CPU time, but a server would then parse a client's
table file, and the simulator's store could not take the same path.

## A full restore

Resetting the client cache and the lease table in place was designed and dropped: three loaders may have reads in flight, and the publication can be rolled back.
Instead, a publication of system rows counts as a gap in the log. A standby starts a new resolver there, and the leader gives up its lease. The cluster refuses
clients at that time, so the election costs them nothing.

## Measurements

`bench --load-only` in two parts, with 300 kB of archive rows for each actor and three zones:

| Table servers | Rows | Time | MiB on each server |
| --- | --- | --- | --- |
| 9 | 1.07 GB | 8.4 s | 390 to 440 |
| 30 | 0.76 GB | 8.6 s | 92 to 110 |
| 60 | 0.76 GB | 19 s | 47 to 77; the three log members have the most |

The machine's CPUs bounded all three, so they show the even spread and not the scaling. With 9 servers, the loaders used 4.3 CPU seconds for each GB,
the servers 6.5 for each GB that they stored, and the three nodes 1.8 s in all, their idle work included. The servers' profile is flat: copies between buffers, socket calls and page faults.

| CPU time of one pass over JSON Lines | nlohmann's document parser | RapidJSON's reader, a sort by 8-byte key prefixes, and escapes decoded in place |
| --- | --- | --- |
| 1,000,000 small rows, 77 MB | 4.5 s | 1.5 s |
| 10,000 binary values of 4 KiB, 145 MB | 2.5 s | 1.3 s |

These three changes were not measured separately.

## Flow control

At first a server refused a file when it had 256 MiB to write, and the importer sent it again. That passed on one machine. In a load of 300 GB from 40 machines to 63 one-core servers,
31 loaders gave up at 72%. A refusal came only after 16 MiB had crossed up to three hops, so the resends kept three servers behind, probably those that had 9 shards instead of 8, and single files reached their timeout.

| Option | Verdict |
| --- | --- |
| Stop reading the socket | Relays would wait for each other in cycles, and keepalives share the connection |
| Queue for a slot on each replica in turn | Slots on fast servers would be held for a slow one |
| **Ask all replicas for a slot, and give the others back if one refuses** | Chosen. The request that finds a file after an interruption also grants the slot, and a refusal counts as progress |

With 96 loader threads and one of six servers paused 70% of the time, 1.2 GB loads in 22 s, and that server's memory peaks at 610 MB.

## Wrong guesses

- Every part checked that the range is empty. The second part did so after the first had split it, and started 5 s late with 160 shards. It now stops once another part has registered.
- Three shards moved right after each publication. The suspected cause was that sizes count only flushed files, so such shards are now reported as not measured. That left 105 shards
  instead of 128, but the same three moves. Their cause was that placement counted the still undivided range against its first three servers.

## Open

Input in random order gives each shard one file for each block, and the replica merges them in one pass on one thread. For terabytes that is tens of thousands
of small files for each shard. Merging during the staging would bound it.

## A slow replica

One starved server held back [the load of 3 TB](size-tests.md). Each reply to a file now says how long each replica took. An importer reports a server that, for 10 s,
takes four times as long as the others for most files, and the job then treats it like an absent one. In the simulator, 200 files with one replica at 500 ms for
each sync are published in under 15 s; at that replica's speed they would take 100 s. It has not run on separate machines.

Letting each file proceed with any two replicas was rejected: no replica would be sure to hold all files of a shard, which the comparison of sums relies on.

## Latency of commits during an import

At 9d059d7, with three nodes and six table servers, `bench --actors 20000 --rate 5000 --duration 5` ran alternately alone and beside an import of 247 MB, which took 3.7 to 3.8 s.
The p99 was 64, 50 and 80 ms alone, and 72, 140 and 95 ms beside it: 1.1, 2.8 and 1.2 times as much, against a goal of 2. The machine's load average was near 90, so this neither shows nor refutes the goal.
