#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client.pb.h"
#include "common/keys.h"
#include "common/result.h"
#include "table/rows/copyable_files.h"
#include "table/rows/staged_files.h"

namespace tillerkv {

// Keys in a store are below this one. Those from kKeySpaceEnd on are for rows that are local to the server.
inline constexpr std::string_view kRowKeyLimit = "\xff\xff\xff";

struct VersionedMutations {
  Version version;
  std::string_view mutations;  // Packed; without set_versionstamped_key.
  // Each clear_range hides whatever any file holds in its range, now or after remove_damage. Otherwise the store omits
  // the parts in which it reads no row. It may also have a lower version than earlier calls have written to its range,
  // whose writes from that version on it then undoes. It must precede the other writes of its call to that range.
  bool has_unconditional_clears = false;
};

// The writes to the keys of a range, up to `end`, after some version and through `last_version`.
struct RowChanges {
  std::string end;
  Version last_version = 0;
  std::string entries;  // Ascending by version. Each is a varint version and a string of packed mutations.
};

struct RowFile {
  std::string name;
  std::uint64_t bytes = 0;
};

struct FileDamage {
  bool operator==(const FileDamage&) const = default;

  std::string file_name;  // Empty if no present file is known to be damaged, so that reopening the store may suffice.
  std::vector<KeyRange> ranges;
  std::string error_message;  // Identifies the damage if file_name is empty.
};

// The versions at or above the GC watermark at which reads are expected.
struct RetainedVersions {
  // All from this one on. Only pins keep the GC watermark below it.
  Version retention_version = 0;
  std::vector<Version> pinned_versions;  // Ascending.
};

// The disk space of the history below RetainedVersions::retention_version.
struct PinUsage {
  std::uint64_t bytes = 0;
  std::uint64_t max_bytes = 0;
  // The GC watermark at which that history is within its limits; 0 if it is already.
  Version min_version = 0;
};

struct RowStoreStatistics {
  std::uint64_t disk_bytes = 0;
  std::uint64_t free_disk_bytes = 0;   // On the file system of the rows; 0 if unknown.
  std::uint64_t written_bytes = 0;     // By flushes and compactions, since the store was opened.
  std::uint64_t cache_miss_count = 0;  // Keys and scans that the row cache could not serve, since then.
  bool is_flush_behind = false;        // Writes will stall once they fill the last buffer.
  bool is_write_stalled = false;
  bool is_preloading_cache = false;  // Reads cost several times as much until the preload ends.
  bool is_out_of_space = false;      // get_space_error returns an error.
  bool needs_erased_space = false;   // The disk is nearly full, and release_erased_rows would free space.
  PinUsage pins;
};

// Multi-version rows of one table server. All calls may block.
// One thread calls write_mutations, ingest_files and raise_gc_watermark. Every other method is thread-safe.
// A store opens in the state of get_durable_metadata. The owner keeps rows of its own at keys above kKeySpaceEnd, which
// it sets and reads singly.
// After an error the owner destroys the store and opens it again, except after out_of_space from flush_writes, and
// transaction_too_old or corruption from read_rows. `corruption` is never the result of one failed system call.
class RowStore {
 public:
  virtual ~RowStore() = default;

  // Applies `entries` in order and replaces the metadata. A crash keeps a prefix of these calls, each whole.
  // Versions do not decrease for any one key, and are not below the GC watermark; of two writes at one version the
  // later wins. Versions may decrease between different keys, when a range is copied from a peer.
  virtual Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) = 0;
  // One write that consists of `ingestion` and then `entries`. The ingestion equals a clear_range of each range and a
  // set of each row, under the rules of write_mutations, but reads no rows and normally waits for no flush.
  // Returns `corruption` if a file is missing or does not open, and invalid_argument for a malformed `ingestion`. Those
  // errors change nothing, and leave the store usable.
  virtual Result<void> ingest_files(const Ingestion& ingestion, std::span<const VersionedMutations> entries,
                                    std::string_view metadata) = 0;
  virtual StagedFiles& get_staged_files() = 0;
  virtual CopyableFiles& get_copyable_files() = 0;
  // Makes all completed writes durable. Writes continue meanwhile. After out_of_space, reads still work, writes
  // succeed while they fit in memory, and the call can be repeated.
  virtual Result<void> flush_writes() = 0;
  // Returns out_of_space while flushes wait for space, or further writes should be deletions. Does not block.
  virtual std::optional<Error> get_space_error() const { return std::nullopt; }
  // The bytes that can be written before get_space_error returns an error. Does not block.
  virtual std::optional<std::uint64_t> get_space_credit() const { return std::nullopt; }
  // The metadata of the newest write that is known to be durable; empty if there is none. Does not block.
  virtual std::string get_durable_metadata() const = 0;

  // Allows versions below `gc_watermark` to be discarded. A lower value than before is ignored.
  virtual Result<void> raise_gc_watermark(Version gc_watermark) = 0;
  // Keeps reads at `versions` fast, and determines PinUsage. It does not affect what is readable.
  virtual void set_retained_versions(const RetainedVersions& /*versions*/) {}
  // Never decreases while the store is open. After a restart it is at least as high as any discarded version needs.
  virtual Version get_gc_watermark() const = 0;

  // Sets `values` and `ranges` of `reply` for the keys and ranges of `request`, as of `version`. The reply is bounded
  // by kReadReplyBytes. Requires that all writes through `version` to those keys have completed.
  // Returns transaction_too_old if `version` is below the GC watermark. Damage that affects only old versions raises
  // it. Other damage ends the reply early, or gives `corruption` if no value or row precedes it.
  virtual Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) = 0;
  // The same for copies and comparisons. It reads the newest rows from the files, and displaces nothing from a cache.
  virtual Result<void> read_bulk_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) {
    return read_rows(request, version, reply);
  }
  // Returns writes that turn the rows of `range` at `base_version` into those at each version through `last_version`.
  // To stay near kReadReplyBytes, it shortens the range, or covers only earlier versions of the first key.
  // Its requirements and errors are those of read_rows at `base_version`, but it does not record damage.
  virtual Result<RowChanges> read_changes(const KeyRange& range, Version base_version, Version last_version) = 0;
  // Why some of the newest rows are unreadable. The store serves the others, and accepts writes. Does not block.
  virtual std::optional<Error> get_damage() const = 0;
  // The files that may hold the newest rows of `range`.
  virtual std::vector<RowFile> list_files(const KeyRange& range) = 0;
  // Reads all of file `name`, unless it is gone. After `corruption`, get_damage reports that.
  virtual Result<void> verify_file(const std::string& name) = 0;
  // Returns the key ranges that the damage of one file affects, or an error if only an erasure can remove it.
  virtual Result<FileDamage> locate_damage() = 0;
  // Durably removes `damage`. The owner must then reopen the store. Requires: an unconditional clear of its ranges has
  // followed locate_damage, and is durable. They read as arbitrary rows at the versions before that clear.
  virtual Result<void> remove_damage(const FileDamage& damage) = 0;

  // Starts or continues to remove from all files the values in `range` that were cleared or overwritten at or before
  // `version`. Returns `unavailable`, with the remaining step, until that is complete, or `conflict` while it waits for
  // the GC watermark. The first call flushes.
  // Requires: those writes have completed, and the GC watermark has reached `version`.
  virtual Result<void> purge_rows(const KeyRange& range, Version version) = 0;

  // Cheap approximations, which may omit unflushed writes. The split key is strictly inside `range`, or empty.
  virtual std::uint64_t estimate_size(const KeyRange& range) = 0;
  virtual std::string find_split_key(const KeyRange& range) = 0;
  virtual RowStoreStatistics get_statistics() = 0;

  // Whether the files could be opened again, as a return to them after an erasure requires. An open store can serve
  // rows in spite of damage that prevents this.
  virtual bool can_reopen_files() const = 0;
  // Allows the content that an earlier open erased to be deleted. Does not block.
  virtual void release_erased_rows() = 0;
  // The durable metadata of that content; empty if it is absent, released or cannot be opened. Does not block.
  virtual std::string get_erased_metadata() const = 0;
  // Makes the next open return to that content, unless it is released. The present content stays on disk, and the next
  // erasure returns to it. Until then the store reports damage.
  virtual Result<void> restore_erased_rows() = 0;

  // Stores log records durably with the erased content, which needs them after a restoration if the log has been
  // trimmed. An error does not affect the present content. Requires: `records` follow the erased content or
  // get_saved_index.
  virtual Result<void> save_records(std::uint64_t last_index, std::string_view records) = 0;
  // The highest `last_index` that is saved with the erased content, or 0. Does not block.
  virtual std::uint64_t get_saved_index() const = 0;
  // Returns the first `records` that were saved with the present content and reach `index`, or an empty string.
  virtual Result<std::string> read_saved_records(std::uint64_t index) const = 0;
};

// Opens the store, or creates it. With `should_erase`, first discards its content, which is the remedy for
// `corruption`. That content may be the last copy of its rows, so it stays on disk until release_erased_rows.
// At most one store from a factory exists at a time.
using RowStoreFactory = std::function<Result<std::unique_ptr<RowStore>>(bool should_erase)>;

}  // namespace tillerkv
