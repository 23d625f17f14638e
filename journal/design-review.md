# Design review

A model review, by a model that wrote none of the code. It covered the include graph, the build files, the command line,
the test harnesses and most manuals by reading. Duplicates, unused names, vocabulary, links and option names were
searched for mechanically in all files. It did not examine the protocol's correctness.

## Changed

| Finding | Change |
| --- | --- |
| The binary linked the history checker from `tests/` | It is `src/checker` |
| `src/cli` was one directory with five jobs | `commands`, `chaos`, `launcher`, `admin` and `support`, in dependency order |
| `src/runtime` linked the generated messages and used none | Dependency removed |
| `AsioHost` ran epoll loops | `PosixHost` |
| Four searches for free ports, each with its own range; two copies of `run_binary` | `tests/support/process_support.py` |
| Two test launchers repeated `bench/local_cluster.py` | They call it |
| "Is a replica of this shard, or receiving it" was written four times | `is_shard_assigned` in `protocol/topology.h` |
| The conversion to seconds was written five times | `to_seconds` in `common/time.h` |
| Everyday words: `goodbye`, `log_leaver`, `Victim`, a commit that "lands" | `close_reason`, `log_outgoing`, `CrashTarget`, "takes effect". The field numbers are the same |
| `packages.txt` listed liburing and gflags, which nothing uses | Removed |
| The manuals omitted eight threads, two scenario files and a test step, named a step that does not exist, and gave an old backlog limit | Corrected |
| A table server exited if it could not write the owner file of its rows, so a failed row disk also stopped the log replica. `test_status_and_metrics_explain_throttling` showed it | The error is retried like any other of the row store. Another server's rows are still refused at the start |

No include points upward in the [layout](../docs/architecture.md#source-layout). The searches found no unused function
or proto field, and no copied block in the product beyond lists of constants and declarations.

## Second review: the changes after 9446ae9

Another model that wrote none of the code read the changes through 0517f1e to the product, the fault tests and the benchmark
scripts, for correctness as well as design. It did not read the micro-benchmarks, or most new unit tests. It found no wrong
answer, lost data, deadlock or unbounded queue, no dependency that points upward, no unused function and no copied block.

| Run | Result |
| --- | --- |
| The randomized row tests with 150 seeds | 900 tests pass |
| A temporary test against `std::map`: 20,000 keys, cleared ranges of up to 8,192, buffers of 32 to 128 KiB, old versions, reopening | 12 seeds pass |
| `arcade` with 20,000 actors and 2 MiB buffers on 9446ae9, then on ffe717f, then on 9446ae9 again, in one data directory | Verified after each step |

| Finding | Change |
| --- | --- |
| Two headers defined `prefetch_bytes` inline with different bodies, which violates the one-definition rule | One definition (ffe717f) |

## Third review: the leader, the store and the log

A model that wrote none of the code read `src/leader`, `src/node`, `src/store`, `src/table/log`, `src/backup` and
`src/monitoring`, apart from a few files of `src/store/reads`. It found no wrong answer or lost data, no unused function, and
no include that points upward.

| Finding | Change |
| --- | --- |
| `LogWriter` also sized the catch-up windows, paced the learner, chose the base of a refill and kept the records in memory | `ReplicaProgress`, `LearnerPacer`, `ReplicaRefill` and `LogTail`. 465 lines became 420 |
| `LogReplica` ran the timers of the lease and of the notices, and had to schedule a notice after each change of the lease | `LeaseState` and `NoticeBroadcaster` own their timers, and `request_validation` has the input checks. 465 lines became 403 |
| `ClientLoader` and `ClientPreloader` each guarded their reads against their own destruction | `ScopedReader` |
| `src/table/log` and its `storage` directory included each other | `LogStorage` is in `storage` |
| `append_varint` repeated the loop of `write_varint` | It passes a back inserter. The speed was not measured: both forms call `push_back` for each byte |
| "Log member or learner" was written four times; the highest trimmed index, a server's fallback address and the construction of a base twice each | `is_log_assigned`, two methods of `LogDirectory`, `create_base` |
| Four scenarios repeated a log replacement | Two methods of `Scenario`, with the same request, expectation and wait |
| "Drain" also meant the latency probe's wait for an empty queue | The probe "holds batches" |
| `prune`, `advance`, `retry_later`, `review_source`, a commit that "lands", a "warm" standby | Technical terms with a verb and a noun |

Simulator seeds 1 to 300 and 7,310,001 to 7,312,000 have the same trace hashes before and after these changes. The hash covers
the time of every event and the bytes of every frame sent. The first version of the `LogReplica` change altered 35 of the 300. The cause
was only the order in which it created its timers, which is the order in which the simulator reschedules them after a
change of the clock.

### Two stores in each node

Each node creates a `QuorumStore` on the `node` thread and another on the `lease` thread. Both stay whole.

| Option | Result |
| --- | --- |
| One store for both threads | Not built. Reads and appends would share a thread, or the `LogDirectory` would need locks |
| A reading store and a lease store | Not built. Both need the directory, the lease view, the node addresses, the restore state and `read_rows`, so one interface and one class would become three of each. No code would be removed |
| Keep one class | Chosen. The election, the writer, the manager, the follower, the probe and the read router are created on first use, and the watch router connects on first use. An unused part has no connection and no running timer |

## Fourth review: the changes after f9ee71b

A model that wrote none of the code read the changes through 40d2d05 to the client, the read queue, the election of a lagging
standby, the cache preloader, the log writer and the log replica, and every change to an existing test. It did not read the
reorganized `chaos` command or the manuals. It found no wrong answer, lost data, deadlock, lost wake-up or unbounded queue, and
changed no code. Each run below was made once.

| Run | Result |
| --- | --- |
| Simulator seeds 91,530,001 to 91,550,000 | No violation, and none without progress. A lagging standby takes over in 1,404 seeds, a client leaves its node in 230, and a shard replica queues a read in 740 |
| The client and shard tests and the failover, standby lag and node selection scenarios under ASan; the preload tests under TSan | Pass |
| `arcade` with 50,000 actors on f9ee71b, SIGKILL of every server, then a start on 40d2d05 | A scan returns the same 312,169 rows, and the data verifies. After more commits, f9ee71b reads the same rows as 40d2d05 |
| The client of each commit against the servers of the other, at 4,000 actions/s | Verified, with no error |
| A rolling restart of 3 nodes and 3 table servers from f9ee71b to 40d2d05, under both clients at 4,000 actions/s in all | Verified by both, with no error or unknown outcome. The longest stall was 153 ms, on a shared machine |
| A preloaded library fails one `sync_file_range` of a flush on every table server | With `EIO` the store reopens and the run verifies. With `ENOSPC` the load is refused with that reason, and verifies when it is run again |

`strict_bytes_per_sync` makes RocksDB 7.8.3 pass `SYNC_FILE_RANGE_WAIT_BEFORE` (`PosixWritableFile::RangeSync`), which returns
writeback errors according to sync_file_range(2). `DeferringFile` keeps such an error and returns it from the sync that ends
`SstFileWriter::Finish`, so the file is never ingested. Where `sync_file_range` is unsupported, RocksDB syncs each MiB instead.

No assertion was removed, and no limit, timing, seed or workload was relaxed:

| Changed test | Strictness |
| --- | --- |
| Four scenarios that replace a log member | Equal: the shared functions send the same request, with the same expectation and wait |
| `expect_stable_leader`, `NodeWithoutRouteToLeaderCommitsThroughRelay` | Higher: the client must keep its node, and the node must use a relay |
| `LeavesNodeThatHasNoLeader` | Equal. The scripted node now refuses probes too, as a real node without a leader does |
| `PreloadsRowsThatFitInCache`, `slow_down_reads`, the management model | Equal: a new interface, an added counter and a shared predicate |
| The resolver, succession, conflict index, client record and log storage tests, and the shard fuzzer | Equal: names and include paths only |

## Left

| Finding | Reason |
| --- | --- |
| Write, sync and rename appear for the log manifest, the backup manifest, `cluster.json` and certificates | Each differs where it matters: direct I/O with a retained handle, an earlier directory sync, file modes, a whole directory |
| The backup, the log and the restart marker each frame their own checksum | They are separate stored formats |
| The checker repeats integer encoding and key successors | It must not share a bug with the product |
| Two classes are named `ClearedRanges`, and two C++ classes `FaultInjector` | They are in different namespaces, and share no logic |
| Exponential backoff is one expression in about a dozen places, and a rate limit with a burst in three | The limits, the jitter and the costs differ |
| The connector uses standalone Asio, and the metrics endpoint Boost's copy | Beast needs Boost's, and the client must build without Boost |
| `tests/cli` and `tests/cluster` keep a launcher and a port search of their own | The first tests the launcher's exit, and the second reserves ports across restarts |
| Tests import `bench/local_cluster.py` | Benchmarks and tests need the same process control |
| `log_writer.cpp` and `log_replica.cpp` exceed 400 lines | What remains is the two sides of the replication protocol, whose rules share the epoch, the commit index and the verification state |
| `rocks_row_store.cpp` exceeds 400 lines | Its reads, writes and background thread share the view and its locks |
| The `Store` of the `node` thread has lease methods that nothing calls | See above |
| `LogStorage` has one implementation | The interface keeps the segment format out of the replica's headers |
| One-word names in the public API (`get`, `run`, `snapshot`), and `create`, `open`, `parse` and `close` | They are conventional, and the class supplies the noun |
| Flushes wait only for a merge step that is running. If no step fits on the disk, level 0 grows until the disk is full | Waiting would stop the replica earlier. By reading only |
| A restarted former log member waits 20 ms before it marks its log obsolete, which extends the interval in which its old disk can vote | The interval existed before, until the first notice; `docs/guarantees.md` excludes the case |
| With a round trip of 20 ms or more to the log, a loaded leader holds back commits for about one round trip in 30, at most once a second | It is how the probe tells a slow leader from a busy one |
| `memory-holder` is reaped by the init process | In a container whose first process reaps no orphans, each exit of a server leaves a zombie |
| A read probe repeats all keys of the late request, so a `get_many` that takes over 200 ms on a healthy node is executed again | The same keys select the same shards, and a client starts at most one such round in 200 ms. By reading only |
| A read gets no hedge if the node sends anything after it and then pauses, unless another read follows | The idle timeout still moves the client. By reading only |
