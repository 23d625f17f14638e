#include "table/placement/table_manager.h"

#include <algorithm>
#include <utility>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "table/placement/import_steps.h"
#include "table/placement/membership.h"

namespace tillerkv {

template <typename Method>
auto TableManager::bind_to_loop(Method method) {
  return [&loop = loop_, self = std::weak_ptr(self_), method](Plan plan) {
    loop.post([self, method, plan = std::move(plan)] mutable {
      if (const auto manager = self.lock()) std::invoke(method, *manager, std::move(plan));
    });
  };
}

TableManager::TableManager(EventLoop& loop, PlacementThreads& threads, const ReplicaDiscovery& discovery,
                           LogControl& log, const ManagementOptions& options, ShardAgeTracker shard_ages)
    : loop_(loop),
      threads_(threads),
      discovery_(discovery),
      log_(log),
      options_(options),
      snapshot_timer_(loop.create_timer([this] { send_snapshot(); })) {
  handle_commit();
  state_->summary.set_value(std::make_shared<ServerSummary>());
  threads.loop.post([&threads, identity = discovery.get_identity(), options, shard_ages = std::move(shard_ages),
                     start = state_->commit_progress.get_value(), state = state_,
                     handlers = ServerSupervisor::Handlers{bind_to_loop(&TableManager::execute_plan),
                                                           bind_to_loop(&TableManager::trim_log)}] {
    threads.supervisor.emplace(threads.loop, threads.planning_loop, identity, options, shard_ages, start, state,
                               handlers);
  });
  // The first snapshot opens the connections, which must not delay the first commits of the lease.
  snapshot_timer_->start(std::min<Duration>(options_.planning_interval, 10ms));
}

TableManager::~TableManager() {
  threads_.loop.post([&threads = threads_] { threads.supervisor.reset(); });
}

std::string TableManager::get_throttle_reason() const {
  if (get_committed_offset() > disk_limit_offset_) {
    return fmt::format("the disk of table server {} is filling faster than its shards move away", filling_server_);
  }
  return is_throttled() ? state_->limit_reason.get_value() : "";
}

void TableManager::send_snapshot() {
  snapshot_timer_->start(options_.planning_interval);
  archives_.discount_pause(loop_.get_time());
  if (log_.can_change_topology() && get_cluster_version(*log_.get_topology()) < kClusterVersion4) {
    LOG_INFO("raising the cluster version of the stored data to {}", kClusterVersion4);
    proto::Topology topology = *log_.get_topology();
    topology.set_cluster_version(kClusterVersion4);
    log_.append_topology(std::move(topology));
  }
  if (log_.can_change_topology()) {
    committed_topology_ = log_.get_topology();
  } else {
    is_plan_overdue_ = true;
  }
  LogSnapshot snapshot{.topology = log_.get_topology(),
                       .committed_topology = committed_topology_,
                       .commit_index = log_.get_commit_point().index,
                       .should_plan = log_.can_change_topology() && !std::exchange(is_planning_, true),
                       .has_write_error = log_.find_write_error().has_value(),
                       .median_time_ms = log_.estimate_median_time_ms(),
                       .trim_index = trim_index_,
                       .highest_base_index = discovery_.get_highest_base_index(),
                       .log_retention_bytes = discovery_.get_lowest_retention_bytes(),
                       .present_servers = discovery_.get_present_servers(),
                       .node_addresses = discovery_.get_node_addresses()};
  const std::shared_ptr<const ServerSummary> summary = get_summary();
  for (const proto::Server& server : snapshot.topology->servers()) {
    // resolve_address is linear in the servers.
    const ServerView& view = summary->view.get_server(server.name());
    const bool has_address = view.is_connected && view.unbound_disk_id == 0;
    snapshot.servers.emplace_back(has_address ? view.address : discovery_.resolve_address(server),
                                  log_.is_replica_current(server.name()), log_.find_durable_index(server.name()));
  }
  threads_.loop.post([&threads = threads_, snapshot = std::move(snapshot)] mutable {
    threads.supervisor->handle_snapshot(std::move(snapshot));
  });
}

void TableManager::trim_log(const Plan& plan) {
  if (plan.topology_index != log_.get_topology()->index() || plan.trim_index <= trim_index_) return;
  CHECK_LE(plan.trim_index, log_.get_commit_point().index);
  log_.set_trim_index(trim_index_ = plan.trim_index);
}

void TableManager::execute_plan(Plan plan) {
  is_planning_ = false;
  log_.set_gc_state(state_->gc_state.get_value());
  filling_server_ = plan.filling_server;
  disk_limit_offset_ = filling_server_.empty() ? std::numeric_limits<std::int64_t>::max()
                                               : get_committed_offset() + options_.filling_disk_commit_bytes;
  const bool is_outdated = plan.topology_index != log_.get_topology()->index();
  is_plan_overdue_ = is_outdated || plan.lacks_reports;
  if (is_outdated) return count_probe("plan_outdated");
  trim_log(plan);
  if (plan.next_topology) log_.append_topology(std::move(*plan.next_topology));
}

ClusterView TableManager::create_view() const {
  ClusterView view = get_summary()->view;
  view.options = options_;
  view.unix_time_ms = log_.estimate_median_time_ms();
  view.topology = log_.get_topology();
  view.shard_ages.resize(view.topology->shards_size());
  view.present_servers = discovery_.get_present_servers();
  return view;
}

Result<void> TableManager::update_archives(const proto::ImportRequest& request) {
  archives_.discount_pause(loop_.get_time());
  if (request.has_archive_report())
    archives_.add_report(*log_.get_topology(), request.archive_report(), loop_.get_time());
  const Instant now = loop_.get_time();
  if (log_.can_change_topology()) {
    committed_topology_ = log_.get_topology();
    if (auto next = archives_.plan_topology(*committed_topology_, now)) log_.append_topology(std::move(*next));
  }
  // The reply to a report waits for no batch, and must prove that the next leader knows the archive.
  if (request.has_archive_report() && (!committed_topology_ || archives_.plan_topology(*committed_topology_, now))) {
    return make_error(ErrorCode::overloaded, "a topology change is being committed");
  }
  return {};
}

Result<void> TableManager::execute_import_step(const proto::ImportRequest& request,
                                               const PublicationSealer& seal_publication, proto::ImportReply& reply) {
  if (request.step() == proto::ImportRequest::QUERY) RETURN_IF_ERROR(update_archives(request));
  ClusterView view = create_view();
  if (log_.can_change_topology() && !is_plan_overdue_) {
    Result<std::optional<proto::Topology>> next = plan_import_step(view, request);
    RETURN_IF_ERROR(next);
    if (*next && request.step() == proto::ImportRequest::PUBLISH) {
      archives_.discount_pause(loop_.get_time());
      RETURN_IF_ERROR(archives_.admit_publication(*view.topology, request, loop_.get_time()));
    }
    if (*next) {
      RETURN_IF_ERROR(validate_topology(**next));
      LOG_INFO("import job {}: step {}", quote_key(request.job().name()),
               proto::ImportRequest::Step_Name(request.step()));
    }
    if (*next && request.step() == proto::ImportRequest::PUBLISH) {
      const PublicationBatch batch = seal_publication(request.job().name(), get_job_range(request.job()));
      log_.append_publication(std::move(**next), request.job_id(), batch);
    } else if (*next) {
      log_.append_topology(std::move(**next));
    }
  } else if (request.step() != proto::ImportRequest::QUERY) {
    return make_error(ErrorCode::overloaded, "a topology change is being committed");
  }
  view.topology = log_.get_topology();
  reply = describe_import(view, request);
  archives_.describe_archives(*view.topology, loop_.get_time(), reply);
  return {};
}

Result<void> TableManager::append_restore_state(proto::RestoreState state) {
  if (state.is_complete() && state.first_version() == 0) state.set_first_version(log_.get_commit_point().version);
  return change_topology([&](proto::Topology& next) { return apply_restore_state(std::move(state), next); });
}

Result<void> TableManager::execute_admin(const proto::AdminRequest& request) {
  if (request.has_maintenance() && log_.estimate_median_time_ms() == 0) {
    return make_error(ErrorCode::unavailable, "no quorum of the log members has reported its time");
  }
  return change_topology([&](proto::Topology& next) { return plan_admin_request(create_view(), request, next); });
}

Result<void> TableManager::change_topology(const std::function<Result<void>(proto::Topology&)>& apply_change) {
  if (!log_.can_change_topology()) return make_error(ErrorCode::overloaded, "a topology change is being committed");
  committed_topology_ = log_.get_topology();
  proto::Topology next = *committed_topology_;
  RETURN_IF_ERROR(apply_change(next));
  RETURN_IF_ERROR(validate_topology(next));
  if (next.SerializeAsString() != committed_topology_->SerializeAsString()) log_.append_topology(std::move(next));
  return {};
}

}  // namespace tillerkv
