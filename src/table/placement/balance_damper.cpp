#include "table/placement/balance_damper.h"

namespace tillerkv {
namespace {

struct LoadTotal {
  void add_load(std::uint64_t server_load) {
    load += server_load;
    ++server_count;
  }
  bool is_mean_below(std::uint64_t server_load) const { return load < server_load * server_count; }

  std::uint64_t load = 0;
  std::uint64_t server_count = 0;
};

std::uint64_t sum_load(const ServerView& server) {
  std::uint64_t load = 0;
  if (!server.status) return load;
  for (const proto::ShardReport& report : server.status->shards()) load += report.operations_per_second();
  return load;
}

}  // namespace

void BalanceDamper::add_sample(const ClusterView& view, Instant now) {
  for (const proto::Shard& shard : view.topology->shards()) {
    for (const std::string& name : shard.incoming()) arrival_times_[{name, shard.begin()}] = now;
  }
  std::erase_if(arrival_times_, [&](const auto& entry) { return now - entry.second >= view.options.balance_delay; });

  LoadTotal total;
  std::map<std::string_view, LoadTotal> zone_totals;
  for (const proto::Server& server : view.topology->servers()) {
    if (server.is_log_only()) continue;
    const std::uint64_t load = sum_load(view.get_server(server.name()));
    total.add_load(load);
    zone_totals[server.zone()].add_load(load);
  }
  const auto previous_times = std::exchange(high_load_times_, {});
  for (const proto::Server& server : view.topology->servers()) {
    const std::uint64_t load = sum_load(view.get_server(server.name()));
    if (!total.is_mean_below(load) && !zone_totals[server.zone()].is_mean_below(load)) continue;
    const auto previous = previous_times.find(server.name());
    high_load_times_[server.name()] = previous == previous_times.end() ? now : previous->second;
  }
}

void BalanceDamper::describe_servers(Instant now, ClusterView& view) const {
  for (auto& [name, server] : view.servers) {
    const auto start = high_load_times_.find(name);
    server.is_load_transient = start == high_load_times_.end() || now - start->second < view.options.balance_delay;
    for (auto entry = arrival_times_.lower_bound({name, ""});
         entry != arrival_times_.end() && entry->first.first == name; ++entry) {
      server.new_shard_begins.push_back(entry->first.second);
    }
  }
}

}  // namespace tillerkv
