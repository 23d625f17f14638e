#include "table/placement/full_log_trimmer.h"

#include <algorithm>

#include "table/placement/log_trimming.h"

namespace tillerkv {

FullLogTrimmer::FullLogTrimmer(EventLoop& loop, const ReplicaDiscovery& directory, const ManagementOptions& options)
    : loop_(loop), directory_(directory), options_(options), timer_(loop.create_timer([this] { trim_log(); })) {
  timer_->start(options_.planning_interval);
}

void FullLogTrimmer::trim_log() {
  timer_->start(options_.planning_interval);
  ClusterView view{.options = options_, .topology = directory_.get_topology()};
  for (const proto::Server& server : view.topology->servers()) {
    monitors_.try_emplace(server.name(), loop_, directory_.get_identity(), server.name(), options_.connection_timeout,
                          [](const ServerMonitor& /*monitor*/) {});
    ServerMonitor& monitor = monitors_.at(server.name());
    monitor.update_address(server, directory_.resolve_address(server));
    view.servers[server.name()] = monitor.create_view();
    const proto::ShardStatus* status = monitor.get_status();
    if (status && !status->has_error() && status->applied_point().index() > status->flushed_index()) {
      monitor.request_flush(status->flushed_index() + 1);
    }
  }
  proto::Message message;
  message.mutable_trim_request()->set_index(
      std::min(plan_full_log_trim_index(view), directory_.get_commit_point().index));
  for (const auto& [address, replica] : directory_.get_replicas()) {
    if (replica.has_notice && replica.notice.has_disk_error()) replica.link->send_message(message);
  }
}

}  // namespace tillerkv
