#include "table/client/notifier_pool.h"

#include <xxhash.h>

#include <tuple>

#include "common/test_hooks.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr FailureDetector::Options kDetection{.min_timeout = 35ms, .max_timeout = kIdleTimeout};
// A wrong suspicion repeats all registrations, usually from many nodes at once, so the timeout grows with their number.
constexpr Duration kCostPerRegistration = 10us;
constexpr Duration kMaxRegistrationCost = 300ms;
constexpr int kTicksPerProgressCheck = 4;
constexpr Duration kLagCheckInterval = 500ms;
// The leader slows commits before the second-best replica of a shard lags this much, so another one is better.
constexpr std::size_t kLagCheckCount = 5;
constexpr Duration kBackoffDuration = 10s;

}  // namespace

NotifierPool::NotifierPool(EventLoop& loop, const ReplicaDiscovery& directory, Handlers handlers)
    : loop_(loop),
      directory_(directory),
      handlers_(std::move(handlers)),
      progress_timer_(loop.create_timer([this] { check_progress(); })) {}

NotifierPool::Replica* NotifierPool::select_replica(const proto::Shard& shard) {
  const Instant now = loop_.get_time();
  const proto::Topology& topology = *directory_.get_topology();
  Replica* selected = nullptr;
  std::tuple<std::optional<Instant>, bool, bool, std::uint64_t> lowest_rank;
  for (const std::string& name : shard.replicas()) {
    Replica& replica = replicas_[name];
    replica.name = name;
    if (replica.failure_time && now - *replica.failure_time > kBackoffDuration) {
      replica.failure_time.reset();
      replica.loss_count = 0;
    }
    if (std::exchange(replica.zone_topology_index, topology.index()) != topology.index()) {
      replica.is_local = is_same_zone(find_server(topology, name)->zone(), directory_.get_identity().zone);
    }
    const std::tuple rank(replica.failure_time, contains_name(shard.outgoing(), name), !replica.is_local,
                          XXH3_64bits_withSeed(name.data(), name.size(), directory_.get_identity().incarnation));
    if ((selected && rank >= lowest_rank) || (!replica.channel && directory_.find_address(name).empty())) continue;
    selected = &replica;
    lowest_rank = rank;
  }
  if (!progress_timer_->is_pending()) progress_timer_->start(kMinProgressCheckInterval / kTicksPerProgressCheck);
  if (!selected) return nullptr;
  selected->reported_index = 0;
  if (selected->channel) return selected;
  selected->committed_indexes.clear();
  if (!selected->detector) selected->detector = create_detector(*selected);
  selected->channel = std::make_unique<Channel>(
      loop_, loop_.connect(directory_.find_address(selected->name), Service::watch), directory_.get_identity(),
      kIdleTimeout, Role::server,
      Channel::Handlers{.handle_open = [selected] { selected->detector->measure_round_trip(); },
                        .handle_message = std::bind_front(&NotifierPool::handle_message, this, std::ref(*selected)),
                        .handle_close = std::bind_front(&NotifierPool::handle_close, this, std::ref(*selected)),
                        .get_min_idle_timeout =
                            [this, selected] {
                              return selected->detector->is_suspected()
                                         ? Duration::zero()
                                         : compute_notice_idle_timeout(get_cluster_size());
                            }});
  return selected;
}

std::unique_ptr<FailureDetector> NotifierPool::create_detector(Replica& replica) {
  return std::make_unique<FailureDetector>(
      loop_, kDetection,
      FailureDetector::Handlers{
          .send_probe = [&replica](std::uint64_t id) { replica.channel->send_message(create_ping(id)); },
          .handle_change = [this, &replica] { handle_suspicion_change(replica); },
          .is_receiving = [&replica] { return replica.channel->take_transfer_progress(); },
          .get_fixed_cost =
              [&replica] { return std::min(replica.registration_count * kCostPerRegistration, kMaxRegistrationCost); },
          .owes_reply = [&replica] { return replica.owes_point; }});
}

// After a loss, all nodes register again at once, which can silence the remaining replicas. Leaving those too would
// repeat that load, so a silence that began after a recent loss has the whole kIdleTimeout.
void NotifierPool::handle_suspicion_change(Replica& replica) {
  if (!replica.detector->is_suspected()) return;
  const Duration timeout = replica.detector->get_timeout();
  const Instant silence_start = loop_.get_time() - timeout;
  if (first_loss_time_ && silence_start > *first_loss_time_ && silence_start < *first_loss_time_ + kBackoffDuration)
    return;
  count_probe("watch_replica_suspected");
  handle_close(replica, format_error(ErrorCode::timeout, "received nothing for {} ms", to_milliseconds(timeout)));
}

bool NotifierPool::is_shard_lost(const proto::Shard& shard) const {
  int loss_count = 0;
  for (const std::string& name : shard.replicas()) {
    const auto entry = replicas_.find(name);
    if (entry == replicas_.end() || entry->second.loss_count == 0 ||
        entry->second.failure_time < loop_.get_time() - kBackoffDuration) {
      return false;
    }
    loss_count += entry->second.loss_count;
  }
  return loss_count >= kShardReplicaCount;
}

Result<void> NotifierPool::handle_message(Replica& replica, proto::Message& message) {
  if (message.has_ping()) replica.detector->record_probe_reply(message.ping().id());
  replica.detector->record_arrival();
  if (message.has_ping()) return {};
  if (message.has_watch_reply() && message.watch_reply().id() == 0) {
    replica.owes_point = false;
    return record_point(replica, message.watch_reply().point().index());
  }
  if (message.has_subscription_reply()) {
    RETURN_IF_ERROR(record_point(replica, message.subscription_reply().point().index()));
  }
  return handlers_.handle_message(replica, message);
}

// A replica that is cut off from the log keeps its connections, and would never report a write.
Result<void> NotifierPool::record_point(Replica& replica, std::uint64_t index) {
  replica.reported_index = index;
  replica.report_time = loop_.get_time();
  if (replica.report_time - replica.lag_check_time < kLagCheckInterval) return {};
  replica.lag_check_time = replica.report_time;
  replica.committed_indexes.push_back(directory_.get_commit_point().index);
  if (replica.committed_indexes.size() < kLagCheckCount) return {};
  const std::uint64_t expected_index = replica.committed_indexes.front();
  replica.committed_indexes.pop_front();
  if (index >= expected_index) {
    replica.loss_count = 0;
    return {};
  }
  count_probe("watch_replica_stalled");
  return make_error(ErrorCode::unavailable, "the replica has applied index {}, and not yet {}", index, expected_index);
}

void NotifierPool::handle_close(Replica& replica, const Error& cause) {
  count_probe("watch_replica_lost");
  replica.channel.reset();
  replica.owes_point = false;
  replica.detector->stop_monitoring();
  if (first_loss_time_ < loop_.get_time() - kBackoffDuration) first_loss_time_ = loop_.get_time();
  replica.loss_count = std::min(replica.loss_count + 1, kShardReplicaCount);
  avoid_replica(replica);
  handlers_.handle_loss(replica, cause);
}

void NotifierPool::check_progress() {
  const auto replica_count =
      std::ranges::count_if(replicas_, [](const auto& entry) { return entry.second.registration_count > 0; });
  if (replica_count == 0) return;
  const Duration interval = compute_progress_check_interval(get_cluster_size(), static_cast<int>(replica_count));
  progress_timer_->start(interval / kTicksPerProgressCheck);
  const Instant now = loop_.get_time();
  proto::Message message;
  message.mutable_watch_request();
  for (auto& [name, replica] : replicas_) {
    if (replica.registration_count == 0 || !replica.channel || !replica.channel->is_open() || replica.owes_point ||
        replica.reported_index >= directory_.get_newest_index() || now - replica.report_time < interval) {
      continue;
    }
    replica.owes_point = true;
    replica.channel->send_message(message);
    replica.detector->record_request();
  }
}

}  // namespace tillerkv
