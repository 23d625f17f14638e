#include "cli/admin/awaited_moves.h"

#include <algorithm>

#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

using Moves = AwaitedMoves::Moves;

// Includes the rebuilds of dead servers, which are problems themselves.
Moves list_balancing_moves(const proto::Topology& topology) {
  const auto is_draining = [&](const std::string& name) {
    const proto::Server* server = find_server(topology, name);
    return !server || server->is_draining();
  };
  Moves moves;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (shard.replicas_size() < kShardReplicaCount || std::ranges::any_of(shard.replicas(), is_draining)) continue;
    for (const std::string& target : shard.incoming()) {
      moves.emplace(target, KeyRange{shard.begin(), std::string(get_shard_end(topology, index))});
    }
  }
  return moves;
}

// A shard can split while it moves.
bool contains_move(const Moves& moves, const std::string& target, const KeyRange& range) {
  const auto [first, last] = moves.equal_range(target);
  return std::any_of(
      first, last, [&](const auto& move) { return move.second.begin <= range.begin && range.end <= move.second.end; });
}

std::vector<std::string> list_problems_without_copies(ClusterState state, const Moves& ignored_moves) {
  for (auto& [name, table] : state.tables) {
    if (!table.shard) continue;
    for (proto::ShardReport& report : *table.shard->mutable_shards()) {
      if (!contains_move(ignored_moves, name, {report.begin(), report.end()})) continue;
      report.set_readable_from(1);
      report.set_is_durable(true);
    }
  }
  return list_problems(state);
}

}  // namespace

std::vector<std::string> AwaitedMoves::list_awaited_problems(const ClusterState& state) {
  Moves moves = list_balancing_moves(state.topology);
  if (!awaited_moves_) {
    if (list_problems_without_copies(state, moves).empty()) awaited_moves_ = std::move(moves);
    return list_problems(state);
  }
  const Moves& awaited_moves = *awaited_moves_;
  std::erase_if(moves, [&](const auto& move) { return contains_move(awaited_moves, move.first, move.second); });
  return list_problems_without_copies(state, moves);
}

}  // namespace tillerkv::cli
