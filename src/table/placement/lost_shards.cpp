#include "table/placement/lost_shards.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

Result<bool> has_working_copy(const ClusterView& view, int shard_index) {
  const proto::Shard& shard = view.topology->shards(shard_index);
  const std::string* unknown_name = nullptr;
  for (const auto* names : {&shard.replicas(), &shard.incoming()}) {
    for (const std::string& name : *names) {
      const proto::ShardReport* report = view.find_report(name, shard_index);
      if (report && report->readable_from() != 0 && view.can_serve_reads(name)) return true;
      // The operator does not declare the disk of a move's target lost, and it may hold a complete copy.
      const bool is_awaited = view.can_serve_reads(name) || (names == &shard.incoming() && !view.is_leaving(name));
      if (!report && is_awaited) unknown_name = &name;
    }
  }
  if (!unknown_name) return false;
  return make_error(ErrorCode::overloaded, "table server {} has not yet reported whether it holds shard {}",
                    quote_key(*unknown_name), quote_key(shard.begin()));
}

}  // namespace

Result<std::vector<int>> list_shards_without_copy(const ClusterView& view, const std::string& name) {
  std::vector<int> indexes;
  for (int index = 0; index < view.topology->shards_size(); ++index) {
    if (!contains_name(view.topology->shards(index).replicas(), name)) continue;
    const Result<bool> has_copy = has_working_copy(view, index);
    RETURN_IF_ERROR(has_copy);
    if (!*has_copy) indexes.push_back(index);
  }
  return indexes;
}

void declare_disk_lost(const std::string& name, const std::vector<int>& shards_without_copy, proto::Topology& next) {
  proto::Server& server = *std::ranges::find(*next.mutable_servers(), name, &proto::Server::name);
  if (!server.is_disk_lost()) LOG_WARNING("draining table server {}, whose disk is declared lost", name);
  server.set_is_draining(true);
  server.set_is_disk_lost(true);
  for (const int index : shards_without_copy) {
    proto::Shard& shard = *next.mutable_shards(index);
    if (!std::ranges::all_of(shard.replicas(),
                             [&](auto& replica) { return find_server(next, replica)->is_disk_lost(); }))
      continue;
    count_probe("shard_lost");
    LOG_ERROR("the rows in {} are lost", quote_range(get_shard_range(next, index)));
    shard.set_is_lost(true);
    shard.clear_replicas();
    shard.clear_incoming();
    shard.clear_outgoing();
  }
}

}  // namespace tillerkv
