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
