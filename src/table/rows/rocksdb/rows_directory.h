// The files of a row store, in format version 4. flush_files.h describes the entries of the tables.
//
// A varint is unsigned LEB128. A string is a varint length and the bytes. An optional value is varint 0 for a
// tombstone, otherwise varint (length + 1) and the bytes. All files are RocksDB block-based tables of
// `format_version` 5 with XXH3 block checksums. Each data block is plain or LZ4. A generation counts the flushes that
// contained rows.
//
//   Path                                        Content
//   ----                                        -------
//   newest/                                     Row entries, in bytewise key order
//   newest/SEQUENCE                             Little-endian 64-bit integers: format version 1, RocksDB's sequence
//                                               number after a durable flush, its complement, and optionally the
//                                               XXH3-64 of that flush's state record. Synced before that flush counts
//                                               as durable. Replaced if absent or damaged, or if it is unreadable and
//                                               the manifest equals its mirror or lacks the flush of no table
//   newest/MIRROR-<number>                      A copy of RocksDB's MANIFEST-<number>, written and synced with it
//   newest/TAIL-<table                          Two little-endian 64-bit integers, format version 1 and the XXH3-64 of
//   number>-<size>-<sequence number>            the rest; then the table's last bytes. Not synced, and ignored if
//                                               damaged. An empty file with the suffix .restored makes each open verify
//                                               the table
//   newest/UNLISTED-<table number>              A table outside the manifest that was newer than a missing one. Never
//                                               read; kept until the store is rebuilt
//   damaged/                                    An earlier newest/, during a rebuild. It is named restored/ from the
//                                               decision to return to it until the store reopens
//   damaged/RECORDS-<index>                     Consecutive log records through that index, each as a string. Synced at
//                                               8 MiB or after 30 s
//   suspended/                                  An unfinished rebuild that has no source
//   staged/<name>.staged                        Row entries, and a range tombstone from the first key to the last;
//                                               or a table of another server, which copy/copy_properties.h describes
//   cached-ranges                               The XXH3-64 of the rest; then alternating begin and end keys, each as
//                                               the varint length of the prefix that it shares with the previous key,
//                                               and a string. Not synced, and ignored if damaged
//   reserve/<number>                            1 MiB of allocated space each, without content
//   history/<generation>-<highest               newest/ after that generation
//   version>.checkpoint/
//   history/<generation>-<lowest version>.rows  Row entries of one flush; a hard link to the ingested file
//   history/<generation>-<lowest                Version entries of one flush
//   version>.versions
//   history/<generation>-<lowest                Replaces the .versions file of a flush with ingestions. It holds that
//   version>.ingested/                          file as versions, links <index>.staged, and LIST: the XXH3-64 of the
//                                               rest, then for each ingestion its varint version, its ranges and the
//                                               ranges of its files. Each list is a varint count and pairs of strings
//
// An empty file `owner-NAME@CLUSTER_NAME` beside the directories keeps a server from starting on another server's rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <optional>

#include "common/result.h"

namespace tillerkv {

// The layout and the disk space of a row store's directory. Const methods are thread-safe.
class RowsDirectory {
 public:
  explicit RowsDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path get_database_path() const { return path_ / "newest"; }
  std::filesystem::path get_history_path() const { return path_ / "history"; }
  std::filesystem::path get_staged_path() const { return path_ / "staged"; }
  std::filesystem::path get_cached_ranges_path() const { return path_ / "cached-ranges"; }
  std::filesystem::path get_erased_path() const { return path_ / "damaged"; }
  // For the repair of the database. The recovery of the history deletes it after a crash or an error.
  std::filesystem::path get_trial_path() const { return get_history_path() / "trial"; }

  // Creates the missing directories durably.
  Result<void> create_directories() const;
  // Whether the database has a table file. RocksDB must not create a new database there, which would delete it.
  Result<bool> has_table_files() const;

  // Replaces each link to table `name` of the database by a copy, except in the history. A staged file or another
  // database would otherwise lose the rows of an emptied block without an error.
  Result<void> detach_links(const std::string& name) const;

  // Moves the database aside. Requires: it is closed.
  Result<void> erase_database();
  // False after an error.
  bool has_erased_database() const;
  Result<void> delete_erased_database() const;
  // Makes select_database exchange the database, which may be open, for the erased one.
  Result<void> restore_erased_database() const;
  // Completes an erasure or a restoration, also after a crash. A restoration suspends the unfinished rebuild, and an
  // erasure resumes it. Returns whether one is suspended. Requires: the database is closed.
  Result<bool> select_database() const;

  // Returns 0 after an error.
  std::uint64_t measure_free_bytes() const;
  // The free bytes plus the reserve, once get_reserve_bytes has been called; nullopt after an error.
  std::optional<std::uint64_t> measure_available_bytes() const;
  // Creates, syncs, reads and deletes a few files. Unlike the free bytes, this shows quotas and exhausted inodes.
  Result<void> probe_disk() const;

  // The reserve is disk space that is allocated for the store. It grows only into half of the free space. Errors are
  // ignored, and the next call continues.
  void resize_reserve(std::uint64_t bytes);
  // Frees at least `bytes` of the reserve. resize_reserve takes them back from any free space.
  void lend_reserve(std::uint64_t bytes);
  // Repeats `write_files` with more of the reserve while it returns out_of_space, then restores the reserve.
  Result<void> run_with_reserve(absl::FunctionRef<Result<void>()> write_files);
  std::uint64_t get_reserve_bytes();

 private:
  std::filesystem::path get_restored_path() const { return path_ / "restored"; }
  std::filesystem::path get_suspended_path() const { return path_ / "suspended"; }
  std::filesystem::path get_reserve_path() const { return path_ / "reserve"; }
  std::filesystem::path get_reserve_file_path(std::uint64_t index) const;
  Result<void> move_database(const std::filesystem::path& source_path, const std::filesystem::path& target_path) const;
  Result<void> delete_database(const std::filesystem::path& path) const;
  std::atomic<std::uint64_t>& get_reserve_file_count();

  const std::filesystem::path path_;
  bool is_reserve_counted_ = false;
  std::atomic<std::uint64_t> reserve_file_count_ = 0;
  // The reserve's file count before lend_reserve; 0 once it is restored.
  std::uint64_t owed_file_count_ = 0;
};

}  // namespace tillerkv
