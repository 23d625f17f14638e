#include "import/archive_wait.h"

#include <set>
#include <utility>

#include "import/job_client.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressInterval = 5s;

Result<void> poll_archives(const client::RawClient& client, const KeyRange& range, Version version,
                           const TransferOptions& options) {
  // Of the writers that have run since `version` and not copied it, the last times at which they were working.
  std::map<std::uint64_t, Instant> working_times;
  std::set<std::uint64_t> copying_ids;  // These writers have begun the copy, so they are awaited even if they stop.
  std::set<std::uint64_t> complete_ids;
  std::set<std::uint64_t> awaited_ids;  // Of the previous poll.
  for (Instant progress_time = blocking::get_time() + 1s;; blocking::sleep_for(kPollInterval)) {
    const Result<proto::ImportReply> reply = blocking::wait_for(query_imports(client));
    RETURN_IF_ERROR(reply);
    // A writer records a lost range in place of its rows, and then reports the version as archived.
    if (!reply->archive_reports().empty() && overlaps_lost_range(*reply, range)) {
      return make_error(ErrorCode::range_lost, "keys of {} have been lost since", quote_range(range));
    }
    const Instant now = blocking::get_time();
    std::map<std::uint64_t, std::string> states;  // Of the awaited writers.
    for (const std::uint64_t id : copying_ids) states[id] = "has stopped during the copy";
    for (const proto::ArchiveReport& report : reply->archive_reports()) {
      const std::uint64_t id = report.archive_id();
      if (report.max_version() >= version || report.is_one_time()) complete_ids.insert(id);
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
      options.report_progress(
          fmt::format("the writer of archive {:016x} is not archiving commits, so it may lack the rows of version {}",
                      id, version));
    }
    if (states.empty()) return {};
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

Result<void> send_archive_report(const client::RawClient& client, proto::ArchiveReport report) {
  report.set_copy_error(report.copy_error().substr(0, kMaxCopyErrorBytes));
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  proto::ImportRequest& step = *request.mutable_admin()->mutable_import_step();
  step.set_step(proto::ImportRequest::QUERY);
  step.mutable_job()->set_begin(std::string(kKeySpaceEnd));
  step.mutable_job()->set_end(std::string(kKeySpaceEnd));
  *step.mutable_archive_report() = std::move(report);
  RETURN_IF_ERROR(blocking::wait_for(client.send_commit(std::move(request))));
  return {};
}

Result<void> wait_for_archives(const Database& database, const KeyRange& range, Version version,
                               const TransferOptions& options) {
  const Result<void> result = poll_archives({database, options.request_timeout}, range, version, options);
  if (result) return {};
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
