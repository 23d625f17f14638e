#include "table/client/reads/endpoint_pool.h"

#include <set>

#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

constexpr int kHedgeLatencyFactor = 3;
constexpr Duration kMaxAdaptiveHedgeDelay = 200ms;
constexpr Duration kTransferTimePerByte = 4ns;
constexpr int kReplySampleCount = 8;
constexpr Duration kIncomingPenalty = 1h;
constexpr Duration kSuspicionPenalty = 2h;
constexpr Duration kBackoffPenalty = 1min;

}  // namespace

EndpointPool::EndpointPool(EventLoop& loop, const ReplicaDiscovery& directory, const ReadRouterOptions& options,
                           ShardEndpoint::Handlers handlers)
    : loop_(loop),
      directory_(directory),
      options_(options),
      handlers_(std::move(handlers)),
      rank_(static_cast<std::uint16_t>(loop.draw_random())),
      hedge_delay_(options.min_hedge_delay) {}

const RouteTable* EndpointPool::refresh_routes() {
  if (directory_.get_topology() != topology_) {
    topology_ = directory_.get_topology();
    routes_.emplace(*topology_);
    groups_.clear();
    std::set<std::string_view> local_names;
    for (const proto::Server& server : topology_->servers()) {
      if (is_same_zone(server.zone(), directory_.get_identity().zone)) {
        local_names.insert(server.name());
      }
    }
    for (const RouteTable::Group& names : routes_->get_groups()) {
      Group& group = groups_.emplace_back();
      add_endpoints(names.replicas, group);
      group.replica_count = group.endpoints.size();
      for (std::size_t index = 0; index < group.replica_count; ++index) {
        if (local_names.contains(names.replicas[index]))
          std::swap(group.endpoints[index], group.endpoints[group.local_count++]);
      }
      add_endpoints(names.incoming, group);
    }
  }
  return routes_ ? &*routes_ : nullptr;
}

void EndpointPool::add_endpoints(const std::vector<std::string>& names, Group& group) {
  for (const std::string& name : names) group.endpoints.push_back(&obtain_endpoint(name));
}

ShardEndpoint& EndpointPool::obtain_endpoint(const std::string& name) {
  const auto [entry, is_new] = endpoints_.try_emplace(name, loop_, directory_.get_identity(), handlers_);
  if (is_new) entry->second.set_address(directory_.find_address(name));
  return entry->second;
}

void EndpointPool::refresh_addresses() {
  const std::vector<std::string> nodes = directory_.get_node_addresses();
  const auto own_entry = std::ranges::find(nodes, directory_.get_identity().address);
  if (own_entry != nodes.end()) rank_ = own_entry - nodes.begin();
  for (auto& [name, endpoint] : endpoints_) {
    if (!find_server(*topology_, name)) {
      endpoint.set_address("");
    } else if (!endpoint.is_open() || endpoint.is_avoided()) {
      endpoint.set_address(directory_.find_address(name));
    }
  }
}

ShardEndpoint* EndpointPool::select_endpoint(std::size_t group_index, std::span<ShardEndpoint* const> excluded,
                                             Instant now) const {
  const Group& group = groups_[group_index];
  if (group.replica_count == 0) return nullptr;
  const std::size_t preferred_index =
      (rank_ + group_index) % (group.local_count > 0 ? group.local_count : group.replica_count);
  ShardEndpoint* selected = nullptr;
  Duration lowest_cost = Duration::max();
  for (std::size_t index = 0; index < group.endpoints.size(); ++index) {
    ShardEndpoint* endpoint = group.endpoints[index];
    if (!endpoint->is_open() || std::ranges::find(excluded, endpoint) != excluded.end()) continue;
    Duration cost = estimate_delay(*endpoint, now);
    if (index != preferred_index) cost += options_.affinity_margin;
    if (index >= group.replica_count) cost += kIncomingPenalty;
    if (endpoint->is_avoided()) cost += kBackoffPenalty;
    if (endpoint->is_suspected()) cost += kSuspicionPenalty;
    if (cost < lowest_cost) {
      lowest_cost = cost;
      selected = endpoint;
    }
  }
  return selected;
}

bool EndpointPool::covers_group(std::size_t group_index, std::span<ShardEndpoint* const> endpoints) const {
  return std::ranges::all_of(groups_[group_index].endpoints,
                             [&](ShardEndpoint* endpoint) { return std::ranges::count(endpoints, endpoint) > 0; });
}

bool EndpointPool::reaches_all_shards() const {
  return std::ranges::all_of(groups_, [](const Group& group) {
    return group.replica_count == 0 ||
           std::ranges::any_of(std::span(group.endpoints).first(group.replica_count), &ShardEndpoint::is_open);
  });
}

std::vector<std::string> EndpointPool::list_unreached_replicas() const {
  std::set<std::string> names;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    for (const std::string& name : routes_->get_groups()[index].replicas) {
      if (!endpoints_.at(name).is_open()) names.insert(name);
    }
  }
  return {names.begin(), names.end()};
}

void EndpointPool::record_reply_size(std::size_t reply_bytes) {
  transfer_time_ +=
      (kTransferTimePerByte * static_cast<std::int64_t>(reply_bytes) - transfer_time_) / kReplySampleCount;
}

void EndpointPool::send_probes(const CommitPoint& point, Instant now) {
  Duration lowest_latency = Duration::max();
  for (const auto& [name, endpoint] : endpoints_) {
    if (endpoint.is_open())
      lowest_latency = std::min(lowest_latency, endpoint.find_latency(now).value_or(Duration::max()));
  }
  if (lowest_latency != Duration::max()) lowest_latency_ = lowest_latency;
  hedge_delay_ =
      std::max(options_.min_hedge_delay, std::min(kHedgeLatencyFactor * lowest_latency_, kMaxAdaptiveHedgeDelay));
  // Every replica may have to wait this long for the version of a read.
  hedge_delay_ += compute_follow_interval(directory_.get_identity().context->get_size());
  for (auto& [name, endpoint] : endpoints_) endpoint.send_probe(point, hedge_delay_, now);
}

bool EndpointPool::send_to_random_servers(const proto::Message& message, std::size_t server_count) {
  std::vector<ShardEndpoint*> candidates;
  for (auto& [name, endpoint] : endpoints_) {
    if (endpoint.is_open()) candidates.push_back(&endpoint);
  }
  for (std::size_t index = 0; index < std::min(server_count, candidates.size()); ++index) {
    std::swap(candidates[index], candidates[index + loop_.draw_random() % (candidates.size() - index)]);
    candidates[index]->send_message(message);
  }
  return !candidates.empty();
}

}  // namespace tillerkv
