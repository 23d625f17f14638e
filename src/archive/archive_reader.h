// Reads a one-time backup of any release, or a continuous archive, even while it is written. See docs/backup.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/history_point.h"
#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

class Target;

// Every version from min_version through max_version is restorable. Times are Unix times. max_time_ms also advances
// while the cluster is idle.
struct RestorableInterval {
  Version min_version = 0;
  Version max_version = 0;
  std::uint64_t min_time_ms = 0;
  std::uint64_t max_time_ms = 0;
};

// The log holds every commit in (after_version, last_version].
struct LogInterval {
  Version after_version = 0;
  Version last_version = 0;
};

struct ArchiveSummary {
  std::uint64_t backup_id = 0;  // Random, not 0, and constant.
  std::string cluster_id;
  std::int64_t start_time_seconds = 0;
  bool is_continuous = false;
  // Ascending. Empty until the first copy of all rows is complete. A one-time backup has one, of one version.
  std::vector<RestorableInterval> intervals;
  // Ascending, and not empty. They omit the log files that the writer has found damaged or missing.
  std::vector<LogInterval> log_intervals;
  std::uint64_t instance_id = 0;  // Of the cluster; 0 if it is unknown.
  HistoryPoint history_point;
  // As `intervals`, with the versions of which only a part is restorable: the ranges of imports that are not copied yet
  // are lost partitions, and a read that needs a damaged block fails. While a writer runs, their partitions can change.
  std::vector<RestorableInterval> partial_intervals;
  // The last version inside the gap of a damaged or missing file, or 0. Only such a gap has versions that were
  // restorable before.
  Version last_damaged_version = 0;
};

// The unit of parallel work. The counts are those of its row files, without the log, so read_rows may yield any amount.
struct ArchivePartition {
  KeyRange range;
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;  // Of packed rows.
  bool is_lost = false;          // The cluster had lost the range, so read_rows fails for it.
  // If is_lost, or if the rows need a damaged file: every version from this one on lacks some of the range. Else 0.
  Version lost_version = 0;
  bool is_uncopied_import = false;  // If is_lost: the cause is an import whose rows the archive lacks instead.
};

// The views are valid during the visit. Mutations are packed (visit_mutations), in order of application.
struct ArchivedCommit {
  Version version = 0;
  std::uint64_t commit_time_ms = 0;
  std::string_view client_id;
  std::string_view annotation;
  // Clipped to the requested range. The system mutations of a batch are at the end of its last version's commit.
  std::string_view mutations;
  std::string_view outside_mutations;  // See OutsideMutations.
  // The only mutation is a clear_range. read_rows of that range at `version` yields the imported rows, provided that
  // `version` is restorable.
  bool is_import = false;
  bool ends_batch = false;
};

// What read_commits reports of a commit's writes to user keys outside the requested range.
enum class OutsideMutations : std::uint8_t {
  none,
  keys,  // Only a clear_range has its operand. It needs no further read.
  keys_and_values,
};

// Thread-safe and blocking. A damaged or missing file gives `corruption`, a version or time that the archive does not
// hold gives invalid_argument, and a visitor's error ends the call.
class ArchiveReader {
 public:
  using RowVisitor = std::function<Result<void>(std::string_view key, std::string_view value)>;
  using CommitVisitor = std::function<Result<void>(const ArchivedCommit&)>;

  // `location` is a directory or s3://BUCKET/PREFIX.
  static Result<std::unique_ptr<ArchiveReader>> open_archive(const std::string& location);
  static Result<std::unique_ptr<ArchiveReader>> open_archive(std::shared_ptr<Target> target);
  virtual ~ArchiveReader() = default;

  virtual ArchiveSummary get_summary() const = 0;
  // Loads what the writer has added, which it does about twice a second. To tail the archive, call this every 100 ms,
  // and read_commits through the max_version of the cursor's interval.
  virtual Result<ArchiveSummary> refresh_summary() const = 0;
  // Treats the log files that the target lacks as its writer would, also in later summaries. Returns whether it has
  // found any that no writer has marked.
  virtual Result<bool> exclude_missing_log_files() const = 0;
  // Returns the ascending versions, from the first through the last of each pair, at which the cluster had lost a
  // range.
  virtual std::vector<std::pair<Version, Version>> list_lost_versions() const = 0;

  // These two refuse a time at which the cluster's clock was unreliable.
  // Returns the newest version that was committed at or before the Unix time `time_ms`. It ends a batch.
  virtual Result<Version> find_version_at_time(std::uint64_t time_ms) const = 0;
  // Returns the after_version for read_commits that yields the archived commits from `time_ms` on.
  virtual Result<Version> find_cursor_before_time(std::uint64_t time_ms) const = 0;
  // Returns a Unix time at which the cluster had the restorable `version`: that of its commit, if it wrote a row.
  virtual Result<std::uint64_t> find_version_time(Version version) const = 0;
  // Returns the newest version at or below the restorable `version` that is not inside a batch.
  virtual Result<Version> find_batch_end(Version version) const = 0;
  // Returns the newest version at or below `version`, which ends a batch, that precedes every write to the ranges of
  // its uncopied imports. Without those ranges, a later one would hold only a part of that commit.
  virtual Result<Version> find_whole_commit_version(Version version) const = 0;

  // Returns ascending partitions that cover `range`. For the same arguments they are the same in every process and at
  // any time, so a restore can be resumed or divided.
  virtual Result<std::vector<ArchivePartition>> list_partitions(const KeyRange& range, Version version) const = 0;
  // Visits the rows of `range` at any restorable `version` in key order. It checks every block that it reads, and holds
  // a few blocks of each file. System rows match the user rows only at the end of a batch. Fails with range_lost if
  // `range` overlaps a lost partition.
  virtual Result<void> read_rows(const KeyRange& range, Version version, const RowVisitor& visit_row) const = 0;
  // Visits the commits in (after_version, until_version] that wrote in `range`, in version order. The versions must be
  // inside one LogInterval. It holds the selected mutations of one log file, at most about 256 MiB.
  // An import is no deletion, so it goes to `visit_import`. Without that visitor, it fails the call.
  virtual Result<void> read_commits(const KeyRange& range, Version after_version, Version until_version,
                                    OutsideMutations outside, const CommitVisitor& visit_commit,
                                    const CommitVisitor& visit_import = {}) const = 0;

  // Checks every byte of every file, for all versions. It skips damaged files whose rows the writer has copied again.
  virtual Result<void> verify_files(int thread_count) const = 0;
  // The bytes that this reader has fetched, and the size of all files.
  virtual std::uint64_t get_fetched_bytes() const = 0;
  virtual std::uint64_t get_stored_bytes() const = 0;
};

}  // namespace tillerkv
