#include "cli/admin/cluster_scrub.h"

#include "cli/admin/query_set.h"
#include "protocol/scrub_counts.h"
#include "protocol/topology.h"

namespace tillerkv::cli {

ScrubResult scrub_cluster(const ClusterState& state, const KeyRange& range, Duration timeout) {
  ScrubResult result;
  QuerySet queries(state.cluster_id, timeout);
  for (const proto::Server& server : state.topology.servers()) {
    const TableState& table = state.tables.at(server.name());
    if (!table.shard) {
      result.errors[server.name()] = escape_bytes(table.shard.error().message);
      continue;
    }
    if (is_log_assigned(state.topology, server.name())) {
      Query log_query = make_log_status_query(table.address);
      log_query.request.mutable_vote_request()->set_scrubs_log(true);
      queries.add_query(std::move(log_query), [&](const Result<QueryReply>& reply) {
        if (!reply) {
          result.errors[server.name()] = escape_bytes(reply.error().message);
          return;
        }
        const proto::LogScrubCounts& counts = reply->message.log_status().scrub_counts();
        result.counts.set_verified_file_bytes(result.counts.verified_file_bytes() + counts.verified_bytes());
        result.counts.set_damaged_file_count(result.counts.damaged_file_count() + counts.damaged_segment_count());
      });
    }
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
  return result;
}

}  // namespace tillerkv::cli
