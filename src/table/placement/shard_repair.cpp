#include "table/placement/shard_repair.h"

#include <algorithm>
#include <numeric>

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

using Server = MovePlan::Server;

// Several times the timeout of a copy's read.
constexpr Duration kMinCopyStallTimeout = 30s;

// Without a healthy source, the partial copy may hold rows that no replica can read.
bool is_copy_stalled(const MovePlan& plan, int index, const Server& target) {
  const ClusterView& view = plan.get_view();
  if (target.state.copy_stall_duration < std::max(view.options.dead_server_timeout, kMinCopyStallTimeout)) return false;
  const proto::ShardReport* const report = view.find_report(target.name, index);
  return report != nullptr && report->readable_from() == 0 &&
         std::ranges::any_of(plan.get_shard(index).replicas(), [&](const std::string& name) {
           return view.get_server(name).is_healthy && view.has_durable_copy(name, index);
         });
}

// Returns the final domains of shard `index` without `server`, which may be null.
DomainList list_other_domains(const MovePlan& plan, int index, const Server* server) {
  DomainList domains = plan.get_domains().list_final_domains(plan.get_shard(index));
  if (server) domains.remove_domain(server->domain);
  return domains;
}

class RepairPlanner {
 public:
  explicit RepairPlanner(MovePlan& plan) : plan_(plan), candidates_(plan.get_domains().get_names().size()) {
    for (const Server& server : plan.get_servers()) {
      if (!server.is_leaving && !server.is_log_only) candidates_[server.domain].push_back(&server);
    }
  }

  // Restores the replica count of the shard, not counting replicas on dead or draining servers.
  void restore_replicas(int index) {
    const proto::Shard& shard = plan_.get_shard(index);
    for (const bool allows_shared_domain : {false, true}) {
      if (shard.replicas_size() + shard.incoming_size() - shard.outgoing_size() < kShardReplicaCount) {
        replace_replica(index, nullptr, allows_shared_domain, "redundancy");
      }
      for (const std::string& name : shard.replicas()) {
        const Server& server = plan_.get_server(name);
        if (server.is_leaving && !contains_name(shard.outgoing(), name) &&
            !(allows_shared_domain && take_over_move(index, server))) {
          replace_replica(index, &server, allows_shared_domain, "redundancy");
        }
      }
    }
  }

  // Moves one replica out of a failure domain that has several.
  void separate_replicas(int index) {
    const proto::Shard& shard = plan_.get_shard(index);
    const DomainList domains = plan_.get_domains().list_final_domains(shard);
    const auto get_rank = [](const Server& server) {
      return std::tuple(server.is_down, -server.outbound_copy_count, server.weight.get_sum());
    };
    const Server* source = nullptr;
    for (const std::string& name : shard.replicas()) {
      const Server& server = plan_.get_server(name);
      if (domains.count_servers(server.domain) < 2 || contains_name(shard.outgoing(), name)) continue;
      if (!server.state.is_in_maintenance && (!source || get_rank(server) > get_rank(*source))) source = &server;
    }
    if (source && replace_replica(index, source, /*allows_shared_domain=*/false, "zone diversity")) {
      count_probe("shard_move_for_zone");
    }
  }

  // Moves the replicas off log-only servers, unless the shard would lose a failure domain.
  void vacate_log_only_servers(int index) {
    const proto::Shard& shard = plan_.get_shard(index);
    for (const std::string& name : shard.replicas()) {
      const Server& source = plan_.get_server(name);
      if (!source.is_log_only || contains_name(shard.outgoing(), name) || !can_start_copy(index, &source)) continue;
      const DomainList other_domains = list_other_domains(plan_, index, &source);
      const Server* target = find_target(index, other_domains);
      if (!target && other_domains.count_servers(source.domain) > 0) target = find_target(index, {});
      if (!target) continue;
      count_probe("shard_move_from_log_only_server");
      plan_.start_move(index, &source, *target, "--log-only");
    }
  }

 private:
  // Lets a move in progress replace `source` instead of a replica that can stay, which may be the last candidate in a
  // further domain. Returns false if there is no such move.
  bool take_over_move(int index, const Server& source) {
    for (const std::string& name : plan_.get_shard(index).outgoing()) {
      const Server& server = plan_.get_server(name);
      const proto::ShardReport* report = plan_.get_view().find_report(name, index);
      if (server.is_leaving || !report || !report->has_full_history() ||
          list_other_domains(plan_, index, &source).count_servers(server.domain) > 0)
        continue;
      plan_.replace_source(index, server, source);
      return true;
    }
    return false;
  }

  bool can_start_copy(int index, const Server* source) const {
    if (!source || source->is_down) return plan_.can_serve_copy(index, /*is_rebuild=*/true);
    const bool is_routine = std::ranges::all_of(plan_.get_shard(index).replicas(), [&](const std::string& name) {
      return plan_.get_server(name).state.is_healthy;
    });
    return (!is_routine || source->outbound_copy_count < plan_.get_view().options.max_routine_copies_per_source) &&
           plan_.can_move_replica(index, *source);
  }

  // `source` is null for an additional replica. Returns whether a move has started.
  bool replace_replica(int index, const Server* source, bool allows_shared_domain, std::string_view reason) {
    if (!can_start_copy(index, source)) return false;
    const DomainList other_domains = list_other_domains(plan_, index, source);
    if (allows_shared_domain && !must_share_domain(index, source, other_domains)) return false;
    const Server* target = find_target(index, allows_shared_domain ? DomainList() : other_domains);
    if (target) plan_.start_move(index, source, *target, reason);
    return target != nullptr;
  }

  // Whether the replacement of `source` should be in one of `other_domains`, instead of waiting for a server elsewhere.
  bool must_share_domain(int index, const Server* source, const DomainList& other_domains) const {
    const bool is_urgent = count_live_copies(index) < 2;
    const bool loses_domain = source && other_domains.count_servers(source->domain) == 0;
    if (loses_domain && !is_urgent && !source->is_draining) return false;
    const bool can_wait = loses_domain && !is_urgent;
    for (int domain = 0; domain < std::ssize(candidates_); ++domain) {
      if (other_domains.count_servers(domain) > 0) continue;
      for (const Server* server : candidates_[domain]) {
        if ((!server->is_down || can_wait) && plan_.can_hold_shard(*server, index)) return false;
        if (can_wait && contains_name(plan_.get_shard(index).outgoing(), server->name)) return false;
      }
    }
    return true;
  }

  // Includes the incomplete copies.
  std::ptrdiff_t count_live_copies(int index) const {
    const auto is_live = [this](const std::string& name) { return !plan_.get_view().is_dead(name); };
    const proto::Shard& shard = plan_.get_shard(index);
    return std::ranges::count_if(shard.replicas(), is_live) + std::ranges::count_if(shard.incoming(), is_live);
  }

  // Returns the least loaded server outside `excluded_domains` that can start to copy the shard, or null.
  const Server* find_target(int index, const DomainList& excluded_domains) const {
    const auto get_rank = [&](const Server& server) {
      const double excess_fill = std::max(server.get_fill(plan_.get_weight(index).bytes) - server.max_fill, 0.0);
      return std::tuple(!server.has_spare_disk, excess_fill, server.weight.get_sum());
    };
    const Server* target = nullptr;
    for (int domain = 0; domain < std::ssize(candidates_); ++domain) {
      if (excluded_domains.count_servers(domain) > 0) continue;
      for (const Server* server : candidates_[domain]) {
        if (plan_.can_receive_copy(*server) && (!target || get_rank(*server) < get_rank(*target)) &&
            plan_.can_copy_shard(*server, index)) {
          target = server;
        }
      }
    }
    return target;
  }

  MovePlan& plan_;
  std::vector<std::vector<const Server*>> candidates_;  // By domain: the live servers that can receive shards.
};

}  // namespace

// A healthy target may reach no replica. Its successors are tried in cyclic order, which reaches all.
void replace_stalled_targets(MovePlan& plan) {
  const std::span<const Server> servers = plan.get_servers();
  for (int index = 0; index < plan.get_shard_count(); ++index) {
    for (const std::string& name : plan.get_shard(index).incoming()) {
      const Server& target = plan.get_server(name);
      if (!is_copy_stalled(plan, index, target)) continue;
      const DomainList other_domains = list_other_domains(plan, index, &target);
      for (std::size_t offset = 1; offset < servers.size(); ++offset) {
        const Server& successor = servers[(&target - servers.data() + offset) % servers.size()];
        if (other_domains.count_servers(successor.domain) > other_domains.count_servers(target.domain) ||
            !plan.can_receive_copy(successor) || !plan.can_copy_shard(successor, index)) {
          continue;
        }
        LOG_WARNING("{} copies no rows of shard {}; copying it to {} instead", target.name,
                    quote_key(plan.get_shard(index).begin()), successor.name);
        plan.replace_target(index, target, successor);
        break;
      }
    }
  }
}

void start_repairs(MovePlan& plan) {
  // The shards with the fewest working replicas come first.
  std::vector<std::pair<std::ptrdiff_t, int>> order;
  for (int index = 0; index < plan.get_shard_count(); ++index) {
    const proto::Shard& shard = plan.get_shard(index);
    if (shard.is_lost()) continue;
    order.emplace_back(
        std::ranges::count_if(shard.replicas(), [&](auto& name) { return !plan.get_server(name).is_down; }), index);
  }
  std::ranges::sort(order);
  RepairPlanner planner(plan);
  for (const auto& [working_count, index] : order) planner.restore_replicas(index);
  for (const auto& [working_count, index] : order) planner.separate_replicas(index);
  for (const auto& [working_count, index] : order) planner.vacate_log_only_servers(index);
}

}  // namespace tillerkv
