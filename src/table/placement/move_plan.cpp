#include "table/placement/move_plan.h"

#include <algorithm>

#include "common/logging.h"
#include "table/placement/copy_space.h"

namespace tillerkv {
namespace {

// The lowest max_fill. Below it, a small disk is as good as a large one, and equal shares spread the load best.
constexpr double kMinMaxFill = 0.35;
// Otherwise max_fill is this multiple of the fill of all disks together.
constexpr double kFillMargin = 1.15;
// A small disk receives shards only up to this part of its max_fill, which leaves room for their growth.
constexpr double kSmallDiskRefillFactor = 0.7;

// Compaction and the history need free space of about half of the rows.
bool has_spare_disk(const ServerView& server) {
  return !server.status || server.status->free_disk_bytes() == 0 ||
         server.status->free_disk_bytes() > server.status->disk_bytes() / 2;
}

bool has_copy_space(const ServerView& server, std::uint64_t copied_bytes) {
  return !server.status || tillerkv::has_copy_space(*server.status, copied_bytes);
}

double get_capacity_bytes(const ServerView& server) {
  if (!server.status || server.status->free_disk_bytes() == 0) return 0;
  return static_cast<double>(server.status->disk_bytes()) + static_cast<double>(server.status->free_disk_bytes());
}

// The lower bounds of the totals keep the noise of a nearly empty or idle cluster from causing moves.
std::vector<Weight> compute_weights(const ClusterView& view, std::span<const ShardUsage> usage) {
  std::vector<Weight> weights;
  Weight total;
  for (int index = 0; index < std::ssize(usage); ++index) {
    const auto bytes = static_cast<double>(usage[index].peak_size_bytes);
    const bool is_system = is_system_shard(view.topology->shards(index));
    weights.push_back({is_system ? 0 : bytes, is_system ? bytes : 0, usage[index].sustained_load, bytes});
    total = total + weights.back();
  }
  const double min_bytes = std::max(static_cast<double>(view.options.min_split_bytes), 1.0);
  const double min_load =
      std::max(static_cast<double>(view.options.min_split_load * view.topology->servers_size()), 1.0);
  for (Weight& weight : weights) {
    weight.size /= std::max(total.size, min_bytes);
    weight.system_size /= std::max(total.system_size, min_bytes);
    weight.load /= std::max(total.load, min_load);
  }
  return weights;
}

}  // namespace

MovePlan::MovePlan(const ClusterView& view, const FailureDomains& domains, std::span<const ShardUsage> usage,
                   proto::Topology& next)
    : view_(view),
      domains_(domains),
      usage_(usage),
      next_(next),
      status_sizes_(next),
      weights_(compute_weights(view, usage)) {
  for (const proto::Server& server : view.topology->servers()) {
    const std::string& name = server.name();
    const ServerView& state = view.get_server(name);
    servers_.push_back({.name = name,
                        .state = state,
                        .domain = domains.get_domain(name),
                        .is_eligible = view.is_eligible(name) && !server.is_log_only(),
                        .is_down = view.is_down(name),
                        .is_draining = server.is_draining(),
                        .is_leaving = server.is_draining() || view.is_dead(name),
                        .is_log_only = server.is_log_only(),
                        .has_spare_disk = has_spare_disk(state),
                        .capacity_bytes = get_capacity_bytes(state)});
  }
  for (int index = 0; index < next.shards_size(); ++index) {
    const proto::Shard& shard = next.shards(index);
    for (const std::string& name : shard.replicas()) {
      Server& server = get_mutable_server(name);
      if (!contains_name(shard.outgoing(), name)) {
        server.weight = server.weight + weights_[index];
        server.shard_indexes.push_back(index);
      } else if (std::ranges::any_of(shard.incoming(), std::bind_front(&MovePlan::is_copying, this, index))) {
        ++server.outbound_copy_count;
      }
    }
    for (const std::string& name : shard.incoming()) add_incoming(index, name);
  }
  set_max_fills();
}

// Each of three zones holds all shards, so only its own disks count.
void MovePlan::set_max_fills() {
  struct Total {
    double bytes = 0;
    double capacity_bytes = 0;
    int server_count = 0;
  };
  const bool is_by_domain = std::ssize(domains_.get_names()) <= kShardReplicaCount;
  std::vector<Total> totals(kShardReplicaCount);
  const auto get_total = [&](const Server& server) -> Total& { return totals[is_by_domain ? server.domain : 0]; };
  for (const Server& server : servers_) {
    get_total(server).bytes += server.weight.bytes;
    if (server.is_leaving || server.is_log_only || server.capacity_bytes == 0) continue;
    get_total(server).capacity_bytes += server.capacity_bytes;
    ++get_total(server).server_count;
  }
  for (Server& server : servers_) {
    const Total& total = get_total(server);
    server.max_fill = std::max(kMinMaxFill, kFillMargin * total.bytes / std::max(total.capacity_bytes, 1.0));
    server.is_small =
        server.capacity_bytes != 0 && server.max_fill * server.capacity_bytes * total.server_count < total.bytes;
  }
}

bool MovePlan::stays_within_max_fill(const Server& target, int index) const {
  return target.get_fill(weights_[index].bytes) <= (target.is_small ? kSmallDiskRefillFactor : 1) * target.max_fill;
}

bool MovePlan::keeps_domains(int index, const Server& source, const Server& target) const {
  DomainList domains = domains_.list_final_domains(get_shard(index));
  domains.remove_domain(source.domain);
  return domains.count_servers(target.domain) <= domains.count_servers(source.domain);
}

// A complete copy that only waits for its history to fill causes no copy traffic.
bool MovePlan::is_copying(int index, const std::string& target) const {
  return !view_.has_durable_copy(target, index) && !get_server(target).is_down;
}

void MovePlan::add_incoming(int index, const std::string& target) {
  Server& server = get_mutable_server(target);
  server.weight = server.weight + weights_[index];
  if (!is_copying(index, target)) return;
  ++server.inbound_copy_count;
  server.inbound_bytes += usage_[index].size_bytes;
  for (const std::string& replica : get_shard(index).replicas()) ++get_mutable_server(replica).shared_copy_count;
}

bool MovePlan::can_serve_copy(int index, bool is_rebuild) const {
  const proto::Shard& shard = get_shard(index);
  // Only redundancy justifies the load of two copies on the same sources.
  if (std::ranges::count_if(shard.incoming(), std::bind_front(&MovePlan::is_copying, this, index)) >=
      (is_rebuild ? kShardReplicaCount - 1 : 1)) {
    return false;
  }
  const int limit = view_.options.max_copies_per_server * kShardReplicaCount;
  return usage_[index].is_known && std::ranges::all_of(shard.replicas(), [&](const std::string& name) {
           const Server& server = get_server(name);
           return server.is_down || server.shared_copy_count < limit;
         });
}

// A replica can lack history after a repair or a log gap. The last one with the full history therefore stays until
// another one has it. Redundancy comes first if no other replica works.
bool MovePlan::can_move_replica(int index, const Server& source) const {
  const proto::Shard& shard = get_shard(index);
  if (contains_name(shard.outgoing(), source.name) || !can_serve_copy(index, /*is_rebuild=*/false)) return false;
  bool has_other_replica = false;
  for (const std::string& name : shard.replicas()) {
    if (name == source.name || get_server(name).is_down) continue;
    const proto::ShardReport* report = view_.find_report(name, index);
    if (report && report->has_full_history() && !contains_name(shard.outgoing(), name)) return true;
    has_other_replica = true;
  }
  return !has_other_replica;
}

bool MovePlan::can_hold_shard(const Server& target, int index) const {
  return !target.state.is_disk_full && has_copy_space(target.state, usage_[index].size_bytes) &&
         !is_shard_assigned(get_shard(index), target.name) && status_sizes_.can_add_shard(target.name, index);
}

bool MovePlan::can_copy_shard(const Server& target, int index) const {
  return has_copy_space(target.state, target.inbound_bytes + usage_[index].size_bytes) && can_hold_shard(target, index);
}

void MovePlan::start_move(int index, const Server* source, const Server& target, std::string_view reason) {
  proto::Shard& shard = *next_.mutable_shards(index);
  LOG_INFO("copying shard {} of {} bytes to {}{}, for {}", quote_key(shard.begin()), usage_[index].size_bytes,
           target.name, source ? " to replace " + source->name : "", reason);
  shard.add_incoming(target.name);
  status_sizes_.add_shard(target.name, index);
  add_incoming(index, target.name);
  if (!source) return;
  shard.add_outgoing(source->name);
  Server& server = get_mutable_server(source->name);
  server.weight = server.weight - weights_[index];
  ++server.outbound_copy_count;
}

void MovePlan::replace_source(int index, const Server& old_source, const Server& new_source) {
  *std::ranges::find(*next_.mutable_shards(index)->mutable_outgoing(), old_source.name) = new_source.name;
  get_mutable_server(old_source.name).weight = old_source.weight + weights_[index];
  get_mutable_server(new_source.name).weight = new_source.weight - weights_[index];
}

void MovePlan::replace_target(int index, const Server& old_target, const Server& new_target) {
  *std::ranges::find(*next_.mutable_shards(index)->mutable_incoming(), old_target.name) = new_target.name;
  status_sizes_.add_shard(new_target.name, index);
  add_incoming(index, new_target.name);
}

}  // namespace tillerkv
