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

## Left

| Finding | Reason |
| --- | --- |
| Write, sync and rename appear for the log manifest, the backup manifest, `cluster.json` and certificates | Each differs where it matters: direct I/O with a retained handle, an earlier directory sync, file modes, a whole directory |
| The backup, the log and the restart marker each frame their own checksum | They are separate stored formats |
| The checker repeats integer encoding and key successors | It must not share a bug with the product |
| Two classes are named `ClearedRanges`, and two `FaultInjector` | They are in different namespaces, and share no logic |
| Exponential backoff is one expression in six places | The limits and the jitter differ |
| The connector uses standalone Asio, and the metrics endpoint Boost's copy | Beast needs Boost's, and the client must build without Boost |
| `tests/cli` and `tests/cluster` keep a launcher and a port search of their own | The first tests the launcher's exit, and the second reserves ports across restarts |
| Tests import `bench/local_cluster.py` | Benchmarks and tests need the same process control |
| `rocks_row_store.cpp` and `log_replica.cpp` exceed 400 lines | Each is one class with shared state |
| `chaos_command.cpp` holds three subcommands and the local run | The run could move to `src/cli/chaos` |
| One-word names in the public API (`get`, `run`, `snapshot`), and `create` and `open` on factories | They are conventional, and the class supplies the noun |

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

| Finding | Reason to leave it |
| --- | --- |
| `LogWriter` also sizes the catch-up windows, paces the learner and chooses the base of a refill, in 465 lines | These belong in `ReplicaProgress` and `ReplicaRefill`. The move needs its own simulator runs |
| `append_varint` repeats the loop of `write_varint` | It is two lines on the commit path |
| "Drain" means both the removal of a table server and the latency probe's wait for an empty queue | The second meaning is private to `LatencyProbe` and `QuorumStore` |
| Flushes wait only for a merge step that is running. If no step fits on the disk, level 0 grows until the disk is full | Waiting would stop the replica earlier. By reading only |
| A restarted former log member waits 20 ms before it marks its log obsolete, which extends the interval in which its old disk can vote | The interval existed before, until the first notice; `docs/guarantees.md` excludes the case |
| With a round trip of 20 ms or more to the log, a loaded leader holds back commits for about one round trip in 30, at most once a second | It is how the probe tells a slow leader from a busy one |
| `memory-holder` is reaped by the init process | In a container whose first process reaps no orphans, each exit of a server leaves a zombie |
