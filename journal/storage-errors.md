# Storage errors

## The problem

Crashes and partitions lost nothing, but single failed system calls did. Each was reproduced with a preloaded library on 05028c2.

| Fault | Result | Cause |
| --- | --- | --- |
| One failed or corrupt read during an ingestion, on one replica | 30 swords became 60, and nothing was logged | RocksDB before 8.9 ignores the status of the iterator that finds the file's key bounds |
| A failed manifest sync in `CompactFiles` | The database could not be opened | RocksDB deletes the outputs, which the stored manifest lists |
| One failed `stat`; damage in `history/`; a newer table format | An intact store was discarded | Every `Corruption` status erased the store, and RocksDB uses that status for all three |
| A missing `CURRENT` file | All tables were deleted | `create_if_missing` |
| `EDQUOT`; exhausted inodes | Reads failed | The store was reopened in a loop, because `statvfs` showed free space |
| An unreadable sector | Never repaired in a table; no start in a log segment | It was an `io_error` |
| Damage on a disk that is over half full | No rebuild | `damaged/` was kept until the end |

The earlier review ([library-assumptions.md](library-assumptions.md)) had guarded one call site for each defect that it found. The
wrong guess was that these were all, and that a status says what happened to the files.

## RocksDB's version

Debian 12 packages only 7.8.3. A current one would need a second package source or a build of fetched code in `./run`. So 7.8.3
stays, and all workarounds are in `rocks_defects.cpp`. The table `format_version` is fixed at 5, so that an upgrade of RocksDB
can be rolled back.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The ingestion's unchecked reads | Read the first and last block beforehand and pin them in the block cache. As a second guard, the ingestion's `link` fails after any read error of its thread | Only the guard: a failed read of the last block hits an assertion before it. Checking the bounds afterwards: the manifest is already wrong |
| Deletions after a failed manifest change | The file system wrapper sees the failure, and refuses to delete that database's tables until it is closed | A guard around each call, as before: any thread can run RocksDB's search for obsolete files, also when the database closes |
| Damage or transient error | Repeat the read, then write and read a new file. Check again every 5 s | A scan of all files after each error, whose cost grows with the store. Parsing the file name from the status: some have none |
| History or newest rows | Repeat the request at the highest flushed version | The path in the status, for the same reason |
| When to erase | When the other replicas report durable, current and undamaged copies. Until then the store serves what it can | Erase at once and keep `damaged/`, as before: the bytes survive, but no read reaches them. Replacing only the damaged file's range: a file of level 0 spans all keys |
| Several damaged replicas | They take turns by name, so that a rebuild can read each row from any replica that still has it | |
| Is the disk still full | A test write of 8 files and 4 MiB | `statvfs` |
| After a full disk | Repeat the flush in the open store | Reopening: it drops the buffers, which may hold the only readable copy of the newest version. It remains for a failed manifest write |
| Flushing a deletion on a full disk | A preallocated reserve, released only for deletions | Releasing it at the first `ENOSPC`: the log or another writer takes it. Deleting the cleared files before the flush: a crash would leave a state that matches no log position |

The rejected options were reasoned about and not built, except that the assertion in the first row was observed.

## The sweep

`row_faults_test` replaces the C library's file functions, fails the Nth call of one of them for every N, and compares the store
with a model. It covers 27 pairs of function and error. It found one more defect: a failed `access` in a checkpoint aborts the
process, through an assertion on the wrong variable. With the two ingestion guards removed it fails for `pread`, and without the
deletion guard for `fdatasync`.

Its first version did not reach `std::filesystem`, because the executable exported no symbols. Each sweep now fails if the workload
never calls its function.

A first rule let a server rebuild from the log as soon as no replica had announced a trim. A test trimmed the log 10 ms before the
notice, and the last copy was erased. That rule now waits 2 s.

## A manifest that lost its end

RocksDB takes a truncated or zeroed end of the manifest for an interrupted write. It opened an earlier state and deleted the
later tables, also on the last copy.

| Option | Why not, or why |
| --- | --- |
| Refuse tables that the manifest does not list | An interrupted flush or merge leaves them too |
| Compare with the newest file in `history/` | History expires, and one lost flush looks like an interrupted one |
| Record the manifest's size | It misses zeros and a damaged record length |
| **Record the sequence number after each ingestion, and compare it in a read-only open** | Chosen. It was [wrongly](bugs/read-errors-discard-flush.md) not synced at first |

The store is now damaged, and is rebuilt only while others hold its rows. The price is a second read of the manifest at each
open, and a whole rebuild where the log might have covered the lost flush.

## What remains

- No scrubber looks for damage in rows that nothing reads.
