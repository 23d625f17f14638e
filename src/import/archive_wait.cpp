#include "import/archive_wait.h"

#include <map>
#include <utility>

#include "import/job_client.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressInterval = 5s;

// Sent as a report, the request creates no batch.
Result<proto::ImportReply> query_range(const client::RawClient& client, const KeyRange& range,
                                       std::optional<proto::ArchiveReport> report = std::nullopt) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  proto::ImportRequest& step = *request.mutable_admin()->mutable_import_step();
  step.set_step(proto::ImportRequest::QUERY);
  step.mutable_job()->set_begin(range.begin);
  step.mutable_job()->set_end(range.end);
  if (report) *step.mutable_archive_report() = std::move(*report);
  Result<proto::CommitReply> reply = blocking::wait_for(client.send_commit(std::move(request)));
  RETURN_IF_ERROR(reply);
  return std::move(*reply->mutable_import_state());
}

// Copies of one archive have the same ID. Returns the report of each archive's writer that is furthest behind.
std::map<std::uint64_t, proto::ArchiveReport> select_lowest_reports(const proto::ImportReply& reply) {
  std::map<std::uint64_t, proto::ArchiveReport> reports;
  for (const proto::ArchiveReport& report : reply.archive_reports()) {
    if (report.is_one_time()) continue;
    proto::ArchiveReport& lowest = reports.try_emplace(report.archive_id(), report).first->second;
    if (report.max_version() < lowest.max_version()) lowest = report;
  }
  return reports;
}

Result<ArchiveCoverage> poll_archives(const client::RawClient& client, const KeyRange& range, Version version,
                                      const TransferOptions& options) {
  // Of the writers that have run since `version` and not copied it, the last times at which they were working.
  std::map<std::uint64_t, Instant> working_times;
  std::set<std::uint64_t> copying_ids;  // These writers have begun the copy, so they are awaited even if they stop.
  std::set<std::uint64_t> complete_ids;
  std::set<std::uint64_t> awaited_ids;  // Of the previous poll.
  std::set<std::uint64_t> stopped_ids;
  for (Instant progress_time = blocking::get_time() + 1s;; blocking::sleep_for(kPollInterval)) {
    const Result<proto::ImportReply> reply = query_range(client, range);
    RETURN_IF_ERROR(reply);
    // A writer records a lost range in place of its rows, and then reports the version as archived.
    if (!reply->archive_reports().empty() &&
        (overlaps_lost_range(*reply, range) || reply->refill_version() > version)) {
      return make_error(ErrorCode::range_lost, "keys of {} have been lost since", quote_range(range));
    }
    const Instant now = blocking::get_time();
    std::map<std::uint64_t, std::string> states;  // Of the awaited writers.
    for (const std::uint64_t id : copying_ids) states[id] = "has stopped during the copy";
    for (const auto& [id, report] : select_lowest_reports(*reply)) {
      if (report.max_version() >= version) complete_ids.insert(id);
      if (report.cluster_version() >= version && report.is_pinning()) copying_ids.insert(id);
      if (report.cluster_version() < version) {
        states[id] = "has not answered yet";
      } else if (report.copy_error().empty()) {
        states[id] = report.is_pinning() ? "is copying rows" : "has not begun the copy";
        working_times[id] = now;
      } else {
        states[id] = "cannot copy rows: " + escape_bytes(report.copy_error());
        working_times.emplace(id, now);
      }
    }
    std::erase_if(states, [&](const auto& entry) { return complete_ids.contains(entry.first); });
    for (const std::uint64_t id : std::exchange(awaited_ids, {})) {
      if (states.contains(id) || complete_ids.contains(id)) continue;
      working_times.erase(id);
      stopped_ids.insert(id);
      options.report_progress(
          fmt::format("the writer of archive {:016x} is not archiving commits, so it may lack the rows of version {}",
                      id, version));
    }
    if (states.empty()) {
      return ArchiveCoverage{{complete_ids.begin(), complete_ids.end()},
                             !complete_ids.empty() && std::ranges::includes(complete_ids, stopped_ids)};
    }
    for (const auto& [id, state] : states) {
      awaited_ids.insert(id);
      const std::string text = fmt::format("the writer of archive {:016x} {}", id, state);
      if (const auto time = working_times.find(id);
          time != working_times.end() && now >= time->second + options.request_timeout) {
        return make_error(ErrorCode::timeout, "{}", text);
      }
      if (now >= progress_time) {
        options.report_progress(fmt::format(
            "the cluster serves the rows from version {} on; waiting until they are archived: {}", version, text));
      }
    }
    if (now >= progress_time) progress_time = now + kProgressInterval;
  }
}

}  // namespace

Result<proto::ImportReply> send_archive_report(const client::RawClient& client, proto::ArchiveReport report) {
  report.set_copy_error(report.copy_error().substr(0, kMaxCopyErrorBytes));
  return query_range(client, {std::string(kKeySpaceEnd), std::string(kKeySpaceEnd)}, std::move(report));
}

void StagedCopyTracker::add_reply(const proto::ImportReply& state, Instant now) {
  description_.clear();
  // A new leader has no copies to report until it has refused the publication.
  if (std::ranges::count(state.awaited_job_ids(), state.job().id()) == 0) return;
  bool is_stalled = false;
  const auto describe_writer = [&](std::uint64_t archive_id, std::string_view text, bool is_writer_stalled) {
    if (is_stalled) return;
    description_ = fmt::format("the writer of archive {:016x} {}", archive_id, text);
    is_stalled = is_writer_stalled;
  };
  std::set<std::uint64_t> stopped_ids = required_ids_;
  for (const proto::ArchiveReport& report : state.archive_reports()) {
    stopped_ids.erase(report.archive_id());
    if (report.writer_id() == 0) continue;
    const auto& copies = report.staged_copies();
    const auto copy = std::ranges::find(copies, state.job().id(), &proto::StagedCopyReport::job_id);
    if (copy != copies.end() && copy->has_files()) required_ids_.insert(report.archive_id());
    if (copy != copies.end() && copy->is_complete()) continue;
    if (copy != copies.end() && !copy->error().empty()) {
      describe_writer(report.archive_id(), "cannot copy rows: " + escape_bytes(copy->error()), true);
    } else {
      const bool has_begun = copy != copies.end() && copy->has_files();
      describe_writer(report.archive_id(), has_begun ? "is copying rows" : "has not begun the copy", false);
    }
  }
  for (const std::uint64_t id : stopped_ids) describe_writer(id, "has stopped during the copy", true);
  stall_time_ = is_stalled ? std::optional(stall_time_.value_or(now)) : std::nullopt;
}

Result<ArchiveCoverage> wait_for_archives(const Database& database, const KeyRange& range, Version version,
                                          const TransferOptions& options) {
  Result<ArchiveCoverage> result = poll_archives({database, options.request_timeout}, range, version, options);
  if (result) return result;
  if (result.error().code == ErrorCode::range_lost) {
    return make_error(ErrorCode::io_error,
                      "the rows were published at version {}, but they may not be archived, and {}. Keep their source",
                      version, result.error().message);
  }
  // The codes of a rejected or refused request would suggest that the commit did not take effect.
  return make_error(ErrorCode::io_error,
                    "the cluster serves the rows from version {} on, but they may not be archived: {}. Keep their "
                    "source until `restore --verify-only` lists that version or a later one",
                    version, result.error().message);
}

}  // namespace tillerkv
