// The import jobs of a topology, and the checksums of their rows. See docs/import.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "import.pb.h"
#include "protocol/topology.h"
#include "runtime/event_loop.h"

namespace tillerkv {

inline constexpr std::uint32_t kMaxImportPartCount = 1024;
inline constexpr std::size_t kMaxImportNameBytes = 128;
inline constexpr std::size_t kMaxAbortReasonBytes = 1024;
inline constexpr std::size_t kMaxCopyErrorBytes = 1024;
inline constexpr std::size_t kMaxImportSampleBytes = std::size_t{1} << 20;
// The bounds of a part's span exceed the length of the job's `begin` by at most this much.
inline constexpr std::size_t kMaxSpanSuffixBytes = 64;
// No staged file holds more bytes of packed rows.
inline constexpr std::size_t kMaxStagedFileBytes = std::size_t{16} << 20;

// Identifies a set of rows. The totals of disjoint sets add up to those of their union, so the rows that the importers
// have read can be compared with those that the shards hold.
struct RowTotals {
  std::uint64_t row_count = 0;
  std::uint64_t checksum = 0;

  void add_row(std::string_view key, std::string_view value);
  RowTotals& operator+=(const RowTotals& other) {
    row_count += other.row_count;
    checksum += other.checksum;
    return *this;
  }
  auto operator<=>(const RowTotals&) const = default;
};

proto::RowTotals encode_totals(const RowTotals& totals);
inline RowTotals decode_totals(const proto::RowTotals& totals) { return {totals.row_count(), totals.checksum()}; }
// Requires well-formed packed `rows`.
RowTotals compute_totals(std::string_view rows);
RowTotals sum_part_totals(const proto::ImportJob& job);

// The encoding of ImportJob.shard_totals. Decoding ignores an incomplete last element.
std::string encode_shard_totals(std::span<const RowTotals> totals);
std::vector<RowTotals> decode_shard_totals(std::string_view bytes);

// The name of a staged file. It depends only on the file's source and rows, so a file that is sent or merged again
// replaces itself.
struct StagedName {
  static constexpr std::uint64_t kMergedSource = 0;

  std::uint64_t job_id = 0;
  std::uint64_t source = kMergedSource;  // Otherwise it identifies the part and its sorted run.
  RowTotals totals;

  static std::optional<StagedName> parse_name(std::string_view name);
  std::string format_name() const;
};

inline KeyRange get_job_range(const proto::ImportJob& job) { return {job.begin(), job.end()}; }
inline bool is_job_active(const proto::ImportJob& job) { return job.state() == proto::ImportJob::ACTIVE; }
inline Role get_required_role(const proto::ImportJob& job) {
  return job.end() <= kSystemKeyBegin ? Role::read_write : Role::admin;
}

// The name that a job of `kind` has, unless the user has chosen one for a FILE_IMPORT.
std::string derive_job_name(proto::ImportJob::Kind kind, const KeyRange& range = {});
// For an archive's log, which holds only the name and the range of a job.
proto::ImportJob::Kind get_job_kind(std::string_view name, const KeyRange& range);
// These two also decode a job from before cluster version 5.
proto::ImportJob::Kind get_job_kind(const proto::ImportJob& job);
// Returns the version whose rows `job` loads from the backup `backup_id`, or 0. For an untyped prefix restore from
// another backup, the result is random.
Version get_source_version(const proto::ImportJob& job, std::uint64_t backup_id);

bool are_all_parts_staged(const proto::ImportJob& job);
// Each returns null if there is none.
const proto::ImportPart* find_part(const proto::ImportJob& job, std::uint32_t part_index);
const proto::ImportJob* find_job(const proto::Topology& topology, std::uint64_t job_id);
std::uint64_t get_last_job_id(const proto::Topology& topology);
// A reserved range consists of whole shards.
bool is_shard_reserved(const proto::Topology& topology, int shard_index);
// Returns the indexes [first, end) of the shards that overlap `range`, which is not empty.
std::pair<int, int> find_shard_indexes(const proto::Topology& topology, const KeyRange& range);

Result<void> validate_import_request(const proto::ImportRequest& request);

}  // namespace tillerkv
