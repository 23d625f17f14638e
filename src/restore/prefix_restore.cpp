#include "restore/prefix_restore.h"

#include <ranges>

#include "archive/writer/version_pin.h"
#include "client/raw_client.h"
#include "common/bytes.h"
#include "common/keys.h"
#include "import/version_advance.h"
#include "runtime/blocking.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSummaryKeyCount = 10;

// Merges the cluster's rows with those of the backup, which it receives in key order.
class Planner {
 public:
  Planner(const Database& database, const KeyRange& range, const std::vector<KeyRange>& readable_ranges,
          std::optional<Version> live_version, const TransferOptions& options)
      : client_(database, options.request_timeout),
        live_version_(live_version),
        transfer_(options, "compared", /*expected_bytes=*/0),
        unread_ranges_(readable_ranges.rbegin(), readable_ranges.rend()) {
    plan_.range = range;
    plan_.has_lost_range = readable_ranges != std::vector{range};
  }

  Result<void> add_backup_row(std::string_view key, std::string_view value) {
    RETURN_IF_ERROR(delete_rows_below(key));
    ByteReader rows = live_rows_;
    KeySummary* summary = &plan_.created;
    if (rows.read_string() == key) {
      summary = rows.read_string() == value ? &plan_.unchanged : &plan_.overwritten;
      live_rows_ = rows;
    }
    add_key(*summary, key);
    return {};
  }

  Result<PrefixRestorePlan> finish_plan() {
    RETURN_IF_ERROR(delete_rows_below(kSystemKeyBegin));
    return std::move(plan_);
  }

 private:
  // Afterwards live_rows_ starts with the cluster's next row, if there is one.
  Result<void> delete_rows_below(std::string_view end) {
    while (true) {
      while (live_rows_.is_at_end()) {
        if (unread_ranges_.empty()) return {};
        RETURN_IF_ERROR(read_page());
      }
      if (ByteReader(live_rows_).read_string() >= end) return {};
      add_key(plan_.deleted, live_rows_.read_string());
      live_rows_.read_string();
    }
  }

  // By default each page is read at a current version, so that a long comparison keeps no old version alive.
  Result<void> read_page() {
    const Result<Version> version = live_version_ ? *live_version_ : blocking::wait_for(client_.confirm_version());
    RETURN_IF_ERROR(version);
    Result<proto::RangeReply> page = blocking::wait_for(client_.read_page(*version, unread_ranges_.back()));
    RETURN_IF_ERROR(page);
    page_ = std::move(*page);
    live_rows_ = ByteReader(page_.rows());
    unread_ranges_.back().begin = page_.resume_key();
    if (!page_.has_resume_key()) unread_ranges_.pop_back();
    return transfer_.add_progress({page_.row_count(), page_.rows().size()});
  }

  static void add_key(KeySummary& summary, std::string_view key) {
    if (++summary.key_count <= kSummaryKeyCount) summary.first_keys.emplace_back(key);
  }

  client::RawClient client_;
  std::optional<Version> live_version_;
  Transfer transfer_;
  std::vector<KeyRange> unread_ranges_;  // Descending.
  proto::RangeReply page_;
  ByteReader live_rows_{""};  // The rest of page_.
  PrefixRestorePlan plan_;
};

// Returns the plan without its crossing commits.
Result<PrefixRestorePlan> compare_rows(const Database& database, const KeyRange& range, const ArchiveReader& archive,
                                       Version backup_version, std::optional<Version> live_version,
                                       const TransferOptions& options) {
  Result<std::vector<ArchivePartition>> partitions = list_intact_partitions(archive, range, backup_version);
  RETURN_IF_ERROR(partitions);
  Result<std::vector<KeyRange>> readable_ranges =
      blocking::wait_for(list_readable_ranges(client::RawClient(database, options.request_timeout), range));
  RETURN_IF_ERROR(readable_ranges);
  Planner planner(database, range, *readable_ranges, live_version, options);
  const RangeReader compare_range = [&](const KeyRange& partition, const ArchiveReader::RowVisitor& visit_row) {
    return archive.read_rows(partition, backup_version,
                             [&](std::string_view key, std::string_view value) -> Result<void> {
                               RETURN_IF_ERROR(planner.add_backup_row(key, value));
                               return visit_row(key, value);
                             });
  };
  Result<RowLayout> layout = scan_partitions(compare_range, *partitions, {.thread_count = 1});
  RETURN_IF_ERROR(layout);
  Result<PrefixRestorePlan> plan = planner.finish_plan();
  RETURN_IF_ERROR(plan);
  plan->backup_version = plan->crossing_commits.last_version = backup_version;
  plan->layout = std::move(*layout);
  return plan;
}

// Completes a plan without changes. Returns a version at which the range equals the backup's, and no earlier restore
// reserves it.
Result<Version> confirm_equal_rows(const Database& database, const PrefixRestorePlan& plan,
                                   const ArchiveReader& archive, const std::string& job_name,
                                   const TransferOptions& options) {
  RETURN_IF_ERROR(abort_outdated_job(database, {.job_name = job_name}, options.request_timeout));
  const client::RawClient client(database, options.request_timeout);
  Result<Version> version = blocking::wait_for(client.confirm_version());
  RETURN_IF_ERROR(version);
  const VersionPin pin(client, *version, /*is_urgent=*/false);
  const Result<PrefixRestorePlan> current =
      compare_rows(database, plan.range, archive, plan.backup_version, *version, options);
  RETURN_IF_ERROR(current);
  if (!current->has_changes()) return version;
  return make_error(ErrorCode::conflict,
                    "prefix {} was written after the preview, which found no difference. No row was changed; repeat "
                    "the command",
                    quote_key(plan.range.begin));
}

}  // namespace

Result<PrefixRestorePlan> plan_prefix_restore(const Database& database, const KeyRange& range,
                                              const ArchiveReader& archive, Version backup_version,
                                              const TransferOptions& options) {
  const std::string& prefix = range.begin;
  if (prefix.empty() || prefix >= kSystemKeyBegin || prefix.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::invalid_argument, "prefix {} must have 1 to {} bytes and not start with byte 0xff",
                      quote_key(prefix), kMaxKeyBytes);
  }
  Result<PrefixRestorePlan> plan = compare_rows(database, range, archive, backup_version, std::nullopt, options);
  RETURN_IF_ERROR(plan);
  RETURN_IF_ERROR(find_crossing_commits({database, options.request_timeout}, archive, range, plan->crossing_commits));
  return plan;
}

Result<void> check_crossing_commits(const PrefixRestorePlan& plan) {
  const CrossingCommits& commits = plan.crossing_commits;
  if (!plan.has_changes() || commits.is_known_empty()) return {};
  std::string cause = commits.uncertainty + ", so a later commit may also have written";
  if (commits.commit_count > 0) {
    cause = fmt::format("{} later commit(s), at version(s)", commits.commit_count);
    for (const CrossingCommit& commit : commits.first_commits | std::views::take(kSummaryKeyCount)) {
      cause += fmt::format(" {},", commit.version);
    }
    cause += commits.commit_count > kSummaryKeyCount ? " ..., also wrote" : " also wrote";
  }
  return make_error(ErrorCode::invalid_argument,
                    "restoring prefix {} can duplicate or destroy an item: {} outside the prefix, as a trade does, and "
                    "only the writes inside would be undone. Nothing was changed; to accept that, add --force",
                    quote_key(plan.range.begin), cause);
}

std::optional<Version> find_restored_version(const proto::ImportJob& job, const ArchiveReader& archive) {
  if (get_job_kind(job) != proto::ImportJob::PREFIX_RESTORE) return std::nullopt;
  const Version version = get_source_version(job, archive.get_summary().backup_id);
  const KeyRange range = get_job_range(job);
  return list_intact_partitions(archive, range, version) ? std::optional(version) : std::nullopt;
}

Result<RestoreResult> restore_prefix(const Database& database, PrefixRestorePlan& plan, const ArchiveReader& archive,
                                     bool is_forced, const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  const std::uint64_t backup_id = archive.get_summary().backup_id;
  RETURN_IF_ERROR(advance_version(client, plan.backup_version));
  const KeyRange& range = plan.range;
  const auto check_reservation = [&] -> Result<void> {
    RETURN_IF_ERROR(find_crossing_commits(client, archive, range, plan.crossing_commits));
    return is_forced ? Result<void>() : check_crossing_commits(plan);
  };
  const ImportPlan import{.job_name = derive_job_name(proto::ImportJob::PREFIX_RESTORE, range),
                          .replaces_rows = true,
                          .fingerprint = backup_id ^ plan.backup_version,
                          .kind = proto::ImportJob::PREFIX_RESTORE,
                          .backup_id = backup_id,
                          .backup_version = plan.backup_version};
  Result<Version> version = plan.has_changes()
                                ? import_rows(database, import, create_range_reader(archive, plan.backup_version),
                                              plan.layout, options, check_reservation)
                                : confirm_equal_rows(database, plan, archive, import.job_name, options);
  RETURN_IF_ERROR(version);
  return RestoreResult{plan.backup_version, plan.has_changes() ? plan.layout.sum_totals() : TransferTotals(), *version};
}

}  // namespace tillerkv
