# Assumptions about libraries and the kernel

A model review, by a model that had not written the code. The simulator replaces RocksDB, the sockets, the files and the
threads, so it cannot show that the code uses them correctly.

Sources that were opened: RocksDB at tag v7.8.3, with the bug fixes in the `HISTORY.md` of all later releases; the installed
Asio 1.22 headers; OpenSSL at tag 3.0.15 (Debian has 3.0.22). The rows marked *reasoned* rest on the model's knowledge of
Linux, POSIX or the library, and no document was opened for them. No power loss was run for this review.

## Defects found

Reading the row store against RocksDB's documented behavior found nothing. The first three came from the list of bugs that
later releases fixed, or from the error paths near them. Read that list again when RocksDB or its options change.

| Defect | Evidence | Fix |
| --- | --- | --- |
| 1. **A scan omitted rows without an error.** `MergingIterator` ignores a child's status when it crosses a file boundary or skips a key under a range tombstone, and clears it at a reseek. Upstream lists the fix under 8.7.0. Range copies and backups are scans, so one bad block or one `EMFILE` could have spread the loss. | With one damaged block, a scan of 2,000 rows returned 106. With files that fail to open, 1,060 forward and 622 in reverse. | 7393c8b, `read_errors.h` |
| 2. **A failed manifest sync destroyed the database.** `ExternalSstFileIngestionJob::Cleanup` deletes the table, although the manifest's record can still be read. The next open reported corruption. A file system that reports `ENOSPC` at the sync could do that to all replicas. | With an injected sync failure, the next open failed with `Corruption`. | 7393c8b, `TableDeletionGuard` |
| 3. **RocksDB can delete its current manifest.** If `LoadTableHandlers` fails while a new manifest is due, `ProcessManifestWrites` adopts the number of a file that it never wrote. | Source only. The test covers the guard, not the sequence. | 7393c8b, `rocks_environment.cpp` |
| 4. **Corruption deleted the whole store at once.** A rebuild reads every block of its source, so one latent error on each replica deleted every copy in turn. With one table server, one error did. | `erase_directory` and `LogApplier::record_error`. | 60bf614: the database stays as `damaged/` until the rebuild is durable |
| 5. **A read-only open reported an unsynced flush as durable.** It needs a kill between a manifest's write and its sync, then a full disk. | Source only; no test. | `sync_manifest` |

The fixes of 1 to 3 are now in `rocks_defects.cpp`. Those of 2 and 4 were incomplete; see [storage-errors.md](storage-errors.md).

Options for defect 1. Only the last was built.

| Option | Verdict |
| --- | --- |
| A newer RocksDB | Debian 12 has none, and conda-forge's links only dynamically. |
| `ignore_range_deletions` | Avoids the faulty code, but `clear_range` and shard moves need range tombstones. |
| Detect errors in the `FileSystem` wrapper | Checksums are verified above it, and 7.8.3 has no counter of mismatches. |
| Repeat each cursor move that read a block | One more seek for each block, and a repeated read may also mean an eviction. |
| `--wrap` on `BlockFetcher::ReadBlockContents` and `NewErrorInternalIterator` | Chosen. A failure to read a block passes through the first, and a failure to open a table through the second. It needs static linking, and the link fails if either symbol changes. Remove it with RocksDB 8.7 or later. |

A wrong guess: the first test for defect 2 failed the next manifest sync, and the database reopened. An ingestion syncs the
manifest twice, and the first edit only reserves a file number.

## Assumptions that hold

| Subject | Assumption | Checked against |
| --- | --- | --- |
| Ingestion | Syncs the table, then its directory, then the manifest, before it returns. The rows and the applied position are in that one table, so a power loss leaves the reported flush or the next one, whole. | `Prepare`, `IngestExternalFiles`, `ProcessManifestWrites` |
| | The table gets the newest sequence number in level 0. Under universal compaction that is true **only while a snapshot exists** (upstream fixed the other path in 9.0.0). `FlushedState` always holds one; `ingest_file` now states it. | `AssignLevelAndSeqnoForIngestedFile` |
| | A range tombstone does not hide the rows of its own table. | `SkipNextDeleted` and `SkipPrevDeleted` compare sequence numbers with `<` |
| Open | A writable open writes and syncs a new manifest, so what it finds is durable. | `DeleteUnreferencedSstFiles`, `LogAndApplyForRecovery` |
| Table files | `SstFileWriter::Finish` syncs. `SstFileReader` ignores range tombstones and has no merging iterator. | `sst_file_writer.cc`, `sst_file_reader.cc` |
| Checkpoints | Built under a temporary name and renamed. The parent is not synced; the flush does that before it ingests. RocksDB syncs the directory itself only after the rename, so the store [syncs it first](bugs/checkpoint-renamed-before-sync.md). | `CreateCheckpoint` |
| Asio | `release` removes the socket from Asio's epoll set, so a loop can take it. | `reactive_socket_service_base.ipp`, `epoll_reactor.ipp` |
| OpenSSL | `SSL_want_read` is false after a fatal record error, and no bytes are read ahead. | `rec_layer_s3.c` |
| | `EVP_MAC_init` with a key restarts SipHash. | `siphash_prov.c` |
| Protocol Buffers | `string` fields must be UTF-8. Keys, client IDs and error messages are `bytes`; names are ASCII. | *Reasoned*; `add_identifier_option` |
| epoll, `fork` | A registration outlives `close` while a child holds the descriptor, so the loop deletes it. A child gets a new loop, random seed and client IDs. | *Reasoned* |
| `fdatasync`, `O_DIRECT` | A failed sync is never repeated for the same log frame. Offsets and sizes are multiples of 4,096. | *Reasoned* |
| `rename`, `link` | A directory sync follows each one on which recovery depends. | *Reasoned* |
| `flock` | The descriptor has `O_CLOEXEC`, so a child server does not keep the lock. | *Reasoned* |
| Backup | Durable when the command returns: files, directory, manifest rename and new parent directories are synced in a safe order. | *Reasoned*; `backup_directory.cpp` |

## Threads and recent features

Read without finding a defect. No sanitizer was run for this review.

| Part | What was traced |
| --- | --- |
| Row store | Cache fills against a flush, for rows and prefixes; views against history deletion; the horizon check; `add` during a flush |
| Shard replica | View, applied point and revocation count against a range drop, a chunk and a reopen; wake-ups of waiting reads |
| Log, `ChannelHub` | A read against a trim that recycles the segment; the marker before acknowledgements; the order of each channel's events |
| Watches | Registration against the apply loop; revocation; queue overflow; a write during the comparing read; several shards |
| Restore | Delayed copies of each step; two commands at once; a failover between the topology record and the batch; cached client rows |
| Roles, tags | The role check of each service; points from clients and from admins |
| Exactly once | `is_retryable` after refusals, lost connections and timeouts; reuse of generated IDs; delivered runs of sessions |

## Compaction, the client cache and the memory holder

A later model review, of the changes after 9446ae9. It found no mismatch. It opened RocksDB v7.8.3 and the later `HISTORY.md`,
the installed Abseil headers, and pidfd_open(2).

| Subject | Assumption | Checked against |
| --- | --- | --- |
| `CompactFiles` | It works in the calling thread, and creates the partitioner there, so a thread-local variable can pass the boundary keys. | `CompactFilesImpl`, the `CompactionOutputs` constructor |
| | It adds the older files of level 0 and the overlapping files of lower levels, and never a newer file of level 0. A step that starts late therefore cannot take the file of a later flush. | `SanitizeCompactionInputFilesForAllLevels` |
| | An input that was deleted gives `InvalidArgument` with "does not exist", and one that is being deleted gives `Aborted`. Neither sets a background error. **The code matches that text**; with another wording, the race would reopen the store. | `SanitizeCompactionInputFiles` |
| | It returns any other error as well as reporting it to the listener. | `CompactFilesImpl` |
| `SstPartitioner` | It is asked only at point keys, which is why a flush writes a tombstone at the start of each cleared range. 8.1.0 also asks at range tombstones. | `ShouldStopBefore`, `HISTORY.md` |
| `DeleteFilesInRanges` | It skips level 0, files that are being compacted, and with `include_end` false those that end at the limit. It ignores snapshots, so no older `FlushedState` may exist. | `db_impl.cc` |
| `disable_auto_compactions` | It also turns off the write stalls for level 0, so only `Compactor::is_behind` bounds the runs. Ingestion still goes to level 0. | `GetWriteStallConditionAndCause`, `AssignLevelAndSeqnoForIngestedFile` |
| Later fixes | Those that name `CompactFiles` or `DeleteFilesInRanges` need options that the store does not set. | `HISTORY.md` |
| Abseil | `find` calls the equality with the stored key first, and only for slots with a matching hash byte. This version does not assert that equal keys have equal hashes; `ClientCache::PrefetchedId` would fail such an assertion in a debug build. | `raw_hash_set.h` |
| | A table of 8,191 slots holds 7,168 entries. | `CapacityToGrowth` |
| `pidfd_open` | The descriptor becomes readable when the process terminates. | pidfd_open(2) |
| `clone` | With `CLONE_VM` alone, the holder has its own descriptors and signal dispositions. It starts before the directory locks are taken, and the servers map no data file, so it keeps no lock alive. | *Reasoned*; `prepare_server` |

## The link wrappers, error text and read refusals

A later model review, of the changes from 0517f1e to f9ee71b. It found no wrong answer and no loss of data. It opened RocksDB v7.8.3
and listed the symbols of Debian's `librocksdb.a`. Those changes add no call to Asio, OpenSSL, `fdatasync` or `rename`.

| Subject | Assumption | Checked against |
| --- | --- | --- |
| `--wrap` | Each wrapped function is called from another object file, so the call was not inlined. | `nm`: undefined in `block_based_table_reader.cc.o` and `meta_blocks.cc.o`; in `table_cache.cc.o`; in `block.cc.o` |
| `NewErrorInternalIterator` | The overload without an arena has no outside caller. The `IndexValue` instantiation, which is not wrapped, reports a failure to read an index block, and that passes through `ReadBlockContents`. | `nm`, the index readers |
| Compaction | Its merging iterator has no range tombstone iterators, so defect 1 does not affect it. | `MakeInputIterator` |
| `DataBlockHashIndex::Initialize` | With a map offset of 0, the restart offset wraps around and the block is marked corrupt. If the restart count is 0 or 2^30 it does not, and the checksum rejects the block. | `Block::Block`, `ReadTablePropertiesHelper` |
| | That wrapper calls no RocksDB function, so **the link does not fail if its symbol changes**, although a comment said so. It had no test; `HashIndexFlagInPropertiesBlockIsCorruption` now aborts without it. | A link without that `--wrap` |
| `CompactFiles` | "does not exist" is in one `InvalidArgument` on this path. "Cannot find matched SST files" cannot replace it, because both checks read one version under one lock. | `SanitizeCompactionInputFiles`, `CompactFilesImpl`, the library's strings |
| | `Aborted` also reports an overlap with a running compaction. Each such return precedes any write, so planning the step again is safe. | `SanitizeCompactionInputFilesForAllLevels` |

The row file fuzzer's store was also opened and read once for each single flipped bit of one live table, one checkpoint table, one `.rows`
and one `.versions` file, and each `MANIFEST` and `CURRENT`: 43,184 cases. None aborted, returned a wrong row, or gave an error other than
`corruption` or `transaction_too_old`.

The admission count, the preload status, the launcher's deadline and `is_before_copy` were read for correctness. One delay was found:
a replica that rebuilds a shard waited 5 s for its own refusal when both peers lacked the version. f147ec3 fixes it.

## Merge operands, range tombstones, ingestion and checkpoints

A later model review, after [a point read lost a row's base](bugs/add-loses-base.md). It searched the bug fixes and behavior changes in `HISTORY.md` from 7.8.1 to 11.13.0 for these
subjects and `CompactFiles`. That defect matched no entry, so the list is no substitute for a test.

| Release | Entry | Effect on the store |
| --- | --- | --- |
| 10.9.0 | `GetSortedWalFiles` can hang | Affected; see [bugs/checkpoint-hang.md](bugs/checkpoint-hang.md) |
| 9.5.0, 9.6.0 | An ingestion races with error recovery; a checkpoint copies a manifest that does not exist | Affected; see [bugs/manifest-error-recovery.md](bugs/manifest-error-recovery.md) |
| 8.7.0, 9.0.0, 9.5.0 | Iterators drop read errors; an ingested file goes below older data; the valid manifest is deleted | Guarded already, as described above |
| 7.10.0 | Range tombstones past `iterate_upper_bound` are processed | Only speed, and also fixed in 7.8.2 |
| 7.10.0, 9.2.0 | The order of level 0 after an ingestion; `DeleteRange` with insert hints | These need memtable entries, and the store writes none |
| 7.10.0, 8.0.0, 8.1.0, 10.0.0 | `CompactRange`, `GetMergeOperands`, import of column families | Not called |
| 8.8.0, 9.1.0 to 9.3.0, 10.6.0, 11.3.0, 11.4.0 | `max_successive_merges`, blob files, wide columns, tiering, `allow_ingest_behind`, transactions | Not enabled |
| 10.9.0, 10.10.0, 11.3.0 | `kTypeMaxValid` in the manifest, resumable compaction, synthesized range tombstones | Later features, or only for readers of another version |

Checked in the source of 7.8.3: a read-only `Get` passes the same merge context and range tombstone state as a writable one. `KeyNotExistsBeyondOutputLevel`, which the store wraps, decides only
about tombstones; a delta becomes a value only in a bottommost merge.

## Remaining

- No command repairs a shard from several `damaged/` directories. If every replica is damaged, the shard is unavailable until
  an operator restores a backup or extracts the rows.
- An `EMFILE` or `EIO` that RocksDB wraps as `Corruption` during an open also causes a rebuild.

## A damaged properties block

The row file fuzzer aborted in `DataBlockHashIndex::Initialize`. `ReadTablePropertiesHelper` constructs the block before it verifies the
checksum, and Debian's build has assertions, so one flipped bit in the block's footer would have stopped the server at every open. No file
uses a hash index, so a link-time wrapper makes such a block corrupt. The rest of that function checks its bounds.
