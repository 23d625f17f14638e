#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/log_record.h"
#include "runtime/file_system.h"

namespace tillerkv {

struct LogStorageOptions {
  std::string directory;
  std::size_t segment_bytes = std::size_t{64} << 20;
  bool is_direct = true;
  // Recovery reads the segments that hold this much of the newest data, and those with uncommitted records. For the
  // others it reads a summary.
  std::size_t scanned_tail_bytes = std::size_t{128} << 20;
  // Optional and thread-safe. While it returns true, the log keeps only one spare segment.
  std::function<bool()> is_space_scarce;
};

// The records from `first` through `last`.
struct IndexRange {
  bool operator==(const IndexRange&) const = default;

  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

// The segments that existed at one call of LogStorage::retire_segments.
struct RetiredSegments {
  std::uint64_t end_file_number = 0;
  std::uint64_t last_generation = 0;  // A rewritten segment has a new file and its old generation.
};

// The durable state of a log replica: consecutive records in recycled, preallocated segments, and one small state
// blob. All calls block. One thread writes; others may concurrently call find_segment_records, find_rewrite_range,
// read_records, verify_records and prepare_segment.
//
// A write that returns success is durable. After a failed write the storage stays usable: the caller assumes the
// earlier content, later writes never depend on the failed one, and recovery may or may not find it.
class LogStorage {
 public:
  struct Recovery {
    std::string state;  // Empty if none was saved.
    // A checksum failed, or a file was missing or a sector unreadable, in data that had been synced. Only a valid
    // prefix was recovered, and `state` may be old or empty. The next open reports it again unless save_state has
    // succeeded since.
    bool is_damaged = false;
    // The prefix ends in a segment with an unreadable block, which may recover. Until commit_truncation, only the state
    // is durable: the next open finds the earlier records and write count again, and no trim takes effect.
    bool is_truncation_provisional = false;
    CommitPoint commit_point;  // The highest that was passed to append_records with a recovered record.
  };

  struct Verification {
    std::uint64_t last_index = 0;  // Of the verified records, or of the damaged segment. 0 if no record was left.
    std::uint64_t verified_bytes = 0;
    bool is_damaged = false;
  };

  struct FileVerification {
    std::uint64_t replaced_manifest_count = 0;
    std::vector<std::uint64_t> damaged_indexes;  // For each damaged segment, a record whose rewrite replaces it.
  };

  // A record from a summary may lack its entries. `full_bytes` is then its size with them, and otherwise empty.
  using RecordVisitor = std::function<void(const LogRecordPtr& record, std::optional<std::size_t> full_bytes)>;

  // Recovers the directory, or creates it, and makes what it found durable. Works on a full disk if the directory
  // was opened before. Calls `visit_record` for the stored records in the order of writing: a record whose index
  // does not follow that of its predecessor replaces all records from that index on, or all records after a gap.
  // Returns an error for an I/O failure or an unknown format version, not for damage.
  static Result<std::unique_ptr<LogStorage>> open(FileSystem& file_system, const LogStorageOptions& options,
                                                  const RecordVisitor& visit_record, Recovery& recovery);
  virtual ~LogStorage() = default;

  // Writes consecutive `records` with one sync. If the first index is not above the last stored one, they atomically
  // replace the records from there on. If it leaves a gap, they replace all records. The same write stores
  // `commit_point`.
  virtual Result<void> append_records(std::span<const LogRecordPtr> records, const CommitPoint& commit_point) = 0;
  // Atomically replaces the state blob. Needs no free space unless the blob has grown past 1 MiB.
  virtual Result<void> save_state(std::string_view state) = 0;
  // Makes a provisional truncation and the appends after it durable. Does nothing if there is none.
  virtual Result<void> commit_truncation() = 0;
  // Releases the segments that hold only records through `index`.
  virtual Result<void> trim_records(std::uint64_t index) = 0;
  // Continues the log in a new file. No segment file that exists now, in use or spare, is written again.
  virtual Result<RetiredSegments> retire_segments() = 0;
  // Removes the quarantined segments, and the retired ones that are trimmed. Returns `unavailable` if one of
  // `segments` remains.
  virtual Result<void> remove_retired_segments(const RetiredSegments& segments) = 0;
  // Ensures that no further record is appended to the segments of find_rewrite_range(index).
  virtual Result<void> close_segment(std::uint64_t index) = 0;
  // Atomically replaces the closed segments of `range`, a result of find_rewrite_range, by a new file with `records`.
  // They must be the committed records of `range`, and may omit those through `trimmed_index`, to which it trims the
  // log first.
  virtual Result<void> rewrite_segment(const IndexRange& range, std::span<const LogRecordPtr> records,
                                       std::uint64_t trimmed_index) = 0;
  // Verifies what recovery needs and verify_records omits: the manifests, the existence and size of each segment file,
  // and the blocks after its last record that has not been replaced. Replaces a damaged manifest.
  virtual Result<FileVerification> verify_files() = 0;
  // Counts successful appends and state saves. Recovery never finds a lower count unless the disk lost a write.
  virtual std::uint64_t get_write_count() const = 0;

  // Returns the records of the segment that holds record `index`, if it is stored.
  virtual std::optional<IndexRange> find_segment_records(std::uint64_t index) const = 0;
  // Extends that range by the following segments that begin with replaced records. A rewrite omits replaced records, so
  // recovery would find a gap before those segments.
  virtual std::optional<IndexRange> find_rewrite_range(std::uint64_t index) const = 0;
  // Verifies the blocks of about `max_bytes` of records, from the first stored one that is not below `first_index`.
  virtual Verification verify_records(std::uint64_t first_index, std::size_t max_bytes) = 0;
  // Returns consecutive records from `first_index`: at least one, then more up to about `max_bytes`.
  // Returns `corruption` if the record at first_index is invalid, and `unavailable` if it is not stored.
  virtual Result<std::vector<LogRecordPtr>> read_records(std::uint64_t first_index, std::size_t max_bytes) = 0;
  // Writes summaries, removes surplus segments and ensures that a spare one exists, so that append_records need not
  // extend a file. Cheap if there is nothing to do. Call it after appends and after trim_records.
  virtual Result<void> prepare_segment() = 0;
};

}  // namespace tillerkv
