#include "restore/later_commits.h"

#include <numeric>

#include "client/feed/log_page.h"
#include "protocol/cluster_id.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// Returns the lowest cursor in `versions` that the live log accepts. It has refused versions.after_version.
Result<Version> find_live_log_start(const client::RawClient& client, LogInterval versions) {
  while (versions.after_version + 1 < versions.last_version) {
    const Version cursor = std::midpoint(versions.after_version, versions.last_version);
    const Result<client::LogPage> page =
        blocking::wait_for(client::read_log_page(client, {{"", get_successor_key("")}, cursor, cursor + 1}));
    if (!page && page.error().code != ErrorCode::transaction_too_old) return std::unexpected(page.error());
    (page ? versions.last_version : versions.after_version) = cursor;
  }
  return versions.last_version;
}

// Returns the first interval that has a version above `cursor`.
std::optional<LogInterval> find_next_interval(const ArchiveSummary& summary, Version cursor) {
  const auto interval = std::ranges::upper_bound(summary.log_intervals, cursor, {}, &LogInterval::last_version);
  return interval == summary.log_intervals.end() ? std::nullopt : std::optional(*interval);
}

}  // namespace

Result<HistoryRelation> compare_backup(const client::RawClient& client, const ArchiveSummary& summary) {
  const Result<ClusterHistory> history = blocking::wait_for(confirm_history(client));
  RETURN_IF_ERROR(history);
  // A backup of an early release has no instance ID, and only the name of its cluster.
  if (!are_cluster_ids_compatible(summary.cluster_id, history->cluster_id)) return HistoryRelation::other_cluster;
  return compare_history(summary.instance_id, summary.history_point, *history);
}

Result<std::vector<LogInterval>> read_later_commits(const client::RawClient& client, const ArchiveReader& archive,
                                                    LogInterval versions, const CommitSources& sources) {
  std::vector<LogInterval> gaps;
  Version& cursor = versions.after_version;
  while (cursor < versions.last_version) {
    std::optional<LogInterval> archived = find_next_interval(archive.get_summary(), cursor);
    if (archived && archived->after_version <= cursor) {
      const Version last_version = std::min(archived->last_version, versions.last_version);
      RETURN_IF_ERROR(sources.read_archive({cursor, last_version}));
      cursor = last_version;
      continue;
    }
    Result<Version> next_cursor = sources.read_live_log(versions);
    if (!next_cursor && next_cursor.error().code == ErrorCode::transaction_too_old) {
      next_cursor = find_live_log_start(client, versions);
      RETURN_IF_ERROR(next_cursor);
      // The archive may have received those commits since it was opened.
      RETURN_IF_ERROR(archive.refresh_summary());
      archived = find_next_interval(archive.get_summary(), cursor);
      if (archived) next_cursor = std::clamp(archived->after_version, cursor, *next_cursor);
      if (*next_cursor > cursor) gaps.push_back({cursor, *next_cursor});
    }
    RETURN_IF_ERROR(next_cursor);
    cursor = *next_cursor;
  }
  return gaps;
}

Result<void> retry_without_missing_files(const ArchiveReader& archive,
                                         const std::function<Result<void>()>& read_archive) {
  Result<void> result = read_archive();
  if (result || result.error().code != ErrorCode::corruption) return result;
  return archive.exclude_missing_log_files().value_or(false) ? read_archive() : result;
}

std::string describe_versions(std::span<const LogInterval> intervals) {
  std::string text;
  for (const LogInterval& interval : intervals) {
    text +=
        fmt::format("{} {} to {}", text.empty() ? "versions" : ",", interval.after_version + 1, interval.last_version);
  }
  return text;
}

}  // namespace tillerkv
