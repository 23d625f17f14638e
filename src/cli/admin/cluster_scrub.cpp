#include "cli/admin/cluster_scrub.h"

#include <thread>

#include "cli/admin/query_set.h"
#include "protocol/scrub_counts.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 200ms;
// Without the repair of a further segment. A server repeats a failed repair several times within it.
constexpr Duration kLogRepairTimeout = 15s;

Result<void> check_log_verification(const proto::LogStatus& status) {
  if (!status.has_scrub_counts()) return make_error(ErrorCode::unavailable, "its release does not verify the log");
  for (const std::string& reason : {status.scrub_counts().error(), status.fork_reason(), status.divergence_reason()}) {
    if (!reason.empty()) return make_error(ErrorCode::unavailable, "cannot verify the log: {}", reason);
  }
  return {};
}

// Returns an error unless `status` shows that the log has no damage left.
Result<void> check_log_repair(const proto::LogStatus& status) {
  if (status.damaged_index() != 0) {
    return make_error(ErrorCode::corruption, "the damaged log segment with record {} has not been repaired",
                      status.damaged_index());
  }
  if (status.has_lost_state()) {
    return make_error(ErrorCode::corruption, "its log is empty, old or damaged, and has not caught up");
  }
  return {};
}

Result<void> wait_for_log_repair(const std::string& cluster_id, const std::string& address, proto::LogStatus status,
                                 Instant deadline) {
  for (Instant progress_time = std::chrono::steady_clock::now();;) {
    const Result<void> result = check_log_repair(status);
    const Instant now = std::chrono::steady_clock::now();
    if (result || now >= std::min(deadline, progress_time + kLogRepairTimeout)) return result;
    std::this_thread::sleep_for(kPollInterval);
    Result<QueryReply> reply = run_query(cluster_id, make_log_status_query(address), kLogRepairTimeout);
    RETURN_IF_ERROR(reply);
    const proto::LogStatus& next_status = reply->message.log_status();
    if (next_status.damaged_index() != status.damaged_index()) progress_time = now;
    status = next_status;
  }
}

}  // namespace

ScrubResult scrub_cluster(const ClusterState& state, const KeyRange& range, Duration timeout) {
  ScrubResult result;
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  std::map<std::string, proto::LogStatus> log_statuses;
  QuerySet queries(state.cluster_id, timeout);
  for (const proto::Server& server : state.topology.servers()) {
    const TableState& table = state.tables.at(server.name());
    if (!table.shard) {
      result.errors[server.name()] = escape_bytes(table.shard.error().message);
      continue;
    }
    Query log_query = make_log_status_query(table.address);
    log_query.request.mutable_vote_request()->set_scrubs_log(true);
    queries.add_query(std::move(log_query), [&](const Result<QueryReply>& reply) {
      const Result<void> verification =
          reply ? check_log_verification(reply->message.log_status()) : std::unexpected(reply.error());
      if (!verification) result.errors[server.name()] = escape_bytes(verification.error().message);
      if (!reply) return;
      const proto::LogScrubCounts& counts = reply->message.log_status().scrub_counts();
      result.counts.set_verified_file_bytes(result.counts.verified_file_bytes() + counts.verified_bytes());
      result.counts.set_damaged_file_count(result.counts.damaged_file_count() + counts.damaged_segment_count());
      if (verification && is_log_assigned(state.topology, server.name())) {
        log_statuses[server.name()] = reply->message.log_status();
      }
    });
    Query query{table.address, Service::repair, {}, proto::Message::kScrubReport};
    query.request.mutable_scrub_request()->set_begin(range.begin);
    query.request.mutable_scrub_request()->set_end(range.end);
    queries.add_query(std::move(query), [&](const Result<QueryReply>& reply) {
      if (!reply) {
        result.errors[server.name()] = escape_bytes(reply.error().message);
        return;
      }
      const proto::ScrubReport& report = reply->message.scrub_report();
      result.counts = sum_scrub_counts(result.counts, report.counts());
      if (report.has_error()) result.errors[server.name()] = escape_bytes(report.error().message());
    });
  }
  queries.run_queries();
  for (const auto& [name, status] : log_statuses) {
    const Result<void> repair = wait_for_log_repair(state.cluster_id, state.tables.at(name).address, status, deadline);
    if (!repair) result.errors[name] = escape_bytes(repair.error().message);
  }
  return result;
}

}  // namespace tillerkv::cli
