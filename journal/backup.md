# Backup, restore and metrics

All figures are from a 32-core machine whose load average was near 70 because of other jobs. Only the chosen designs were
built; the others were rejected on paper, for the reasons given.

## How a cluster knows that it is half restored

A restore takes many commits. If it stops, the cluster must not serve a game in which half of the players have no items,
and a delayed copy of one of its writes must not overwrite a later commit.

| Option | Objection |
| --- | --- |
| Ordinary transactions, and a marker file on the operator's machine | The cluster looks healthy, and system rows cannot be written. |
| A marker in a system row | Each new leader must read it from a shard before its first commit, which adds a read to every failover. |
| A field of the topology (chosen) | Every election already adopts the topology, and every node and `status` receives it. It costs one virtual call for each request. |

With clients refused, the writes need no sequence numbers. Every copy sets the same rows to the same values, and after
`FINISH` the leader refuses them all. Repeating the whole restore is then the resume procedure. Remembering the finished
files would save time only for a restore that is both large and interrupted.

Two races needed rules of their own.

- The command checks emptiness at a version, and a client may commit before `BEGIN` arrives. Locking first and checking
  afterwards would stop a production cluster whose address was given by mistake. So `BEGIN` is conditional on no write
  after the checked version. Comparing versions for equality would not work, because empty batches take versions too.
- The leader may be reading a client's row, find it absent, and cache that after the restore has written it. The client's
  outcomes would be lost. `BEGIN` therefore also fails while any such read is in progress, and none starts afterwards.

A second restore of a complete backup was first meant to succeed and do nothing. An operator who wanted to roll the
cluster back again would have taken that for a rollback, so it is an error.

## Backup files

A file is at most about 10 MiB, has one checksum, and is read whole. That bounds memory, lets `--prefix` skip nearly
everything, and needs no block index. The version comes from a validation reply: it is the last of a batch, where client
rows and user rows agree. A commit's own version may be in the middle of a batch, where the rows of a commit exist and its
outcome does not.

| Measurement (3 million rows, one shard) | Result |
| --- | --- |
| Backup during 5,000 commits/s | 3.6, 2.9, 3.2 s |
| Commit latency p50 / p99 without a backup | 7.0 / 62 ms |
| The same during three backups in a row (with sessions) | 7.6 / 29 ms; the machine's noise exceeds the effect |
| Backup limited to 3 MiB/s during 2,000 commits/s, default retention of 60 s | Complete after 81 s |
| Restore | 6.4, 6.9, 7.8 s; `bench --verify-only` passed on the first |

A shard is read by one thread with one request in flight, about a million rows a second. Splitting a shard's range
between threads was not tried.

## Restore of a prefix

The first version wrote up to 10 MiB in one transaction. With 1.5 million empty values that stalled commits for up to
1 s and caused elections. It also deleted keys without saying so, and left a new cluster's version below the versions
in the restored keys, so `append_row` overwrote 151 of 200 restored rows.

| Option | Objection |
| --- | --- |
| Limit the backup's rows in a transaction | One `clear_range` could still cover millions of live keys, each of which the write buffer visits. |
| Write only the keys that differ | A key that is created after the comparison would survive, and even a small restore would need to validate its reads. |
| Cut the range wherever backup and cluster together reach 20,000 keys (chosen) | The comparison for the preview reads those keys anyway. A restore of 20,000 keys or more below 10 MiB is no longer atomic. |

After each transaction the command reads at its version, then sleeps as long as both took, so the shards build no
backlog. The parts were not measured separately. In three restores of 1.5 million rows (75 transactions, a lease of
100 ms, load average about 10) there was no election, and an unrelated client's slowest commit took 41, 13 and 20 ms.

Refusing a backup whose version is above the cluster's would have been simpler than `ADVANCE_VERSION`, but copying one
player to a test cluster is a normal use. The conflict index and the row cache store 32-bit version offsets; a jump to
2^55 under open snapshots and transactions gave the right reads and conflicts.

## The HTTP endpoint

| Option | Objection |
| --- | --- |
| prometheus-cpp | Debian ships only shared libraries, with CivetWeb and libcurl. The binary would no longer be self-contained. Its counters are atomics that the hot loops would share with the scraping thread. |
| cpp-httplib | Debian splits the header-only library into a header and a shared library. |
| Boost.Beast, and 30 lines for the text format (chosen) | Header-only, and Boost was already a build dependency. It is slow to compile, so one file includes it. |

The binary still needs only libc and libm. `promtool check metrics` checks the format in the tests. Debian's `prometheus`
package starts a service when it is installed, so `./test` unpacks it into `build/` instead.

Counters and histograms are plain integers that belong to one loop. The endpoint's thread asks each loop for a copy every
250 ms, with at most one request outstanding. Asking on each scrape would give fresher values, but needs a timeout for
stalled loops, and lets the rate of scrapes load the leader.

| Cost of timing one stage, in a loop that does nothing else | CPU time for each request |
| --- | --- |
| Two clock reads and a histogram update for every request | 74, 78, 86 ns |
| The same for one request in 17 (chosen) | 4.6, 5.1, 5.6 ns |

Timing one request at a time would need no field in the request, but takes fewer samples exactly when requests are slow.
The effect on the throughput of a cluster was not measured: it is far below the noise of this machine.
