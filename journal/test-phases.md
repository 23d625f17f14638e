# Running the tests in phases

## Problem

Tests of real clusters failed intermittently while `./test` compiled beside them. A lower priority for the compilers protected their CPU time, but not their syncs: one test takes 1.3 s normally, up to 11 s without CPU time, and 65 s with syncs of 100 ms
([fault-tests.md](fault-tests.md#duration-of-the-test-of-competing-consumers)). The installation test also compiled four times outside the lock of the builds.

## Decision

`./test` has four phases, and syncs the file system after each: builds and linters; the C++ tests, the simulator and the fuzzers; the tests of real clusters; and the two files of tests that compile a project. The priorities are gone.
Moving the clusters' data to tmpfs would also hide slow syncs, but would no longer test a real file system, and was not tried.

| Timing risk | Change |
| --- | --- |
| `test_damaged_files_are_rebuilt`, one failure in ten runs | A replica finds a damaged block only when it reads it, and the test had stopped the other two by then. It now scrubs first |
| The arcade tests' lease of 0.5 s | The engine takes the TTL as an argument. Only the engine whose lease must expire, and those of `play.py`, keep 0.5 s |
| Rate limits and `prlimit` as synchronization in `tests/operations` | Transfers are held at a barrier (47117c84). Limits remain where they are the fault itself |
| Competing consumers, the raw-frame tests and the throttling test | Unchanged. They need syncs of about 90 ms, pauses of seconds, or repeated elections, which the phases make unlikely but do not rule out |

## Failures of the first complete run

The run of db2c88c5 took 2,073 s, beside other builds for its first half. The Python tests took 758 s of that. Two steps failed.

- ThreadSanitizer reported a race between RocksDB's deletion of a table's properties and the release of the same `shared_ptr` in `estimate_content_sizes`. RocksDB is not instrumented, so its own decrement of the count is invisible. A suppression for RocksDB's destructor was too narrow: the next run reported the deletion of the properties themselves, from another stack.
  The functions that use shared properties are suppressed instead. In 72 runs of the test's shards, that of `estimate_content_sizes` matched 3 times, and nothing else was reported. The three in `copyable_tables.cpp` follow from reading the code.
- The changelog had a section for 0.5.0, while the packages still had the version 0.4.0. The test for that is in the last phase, so the failure appeared only after 34 minutes.
