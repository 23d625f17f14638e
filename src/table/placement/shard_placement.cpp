#include "table/placement/shard_placement.h"

#include <algorithm>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/import_jobs.h"
#include "protocol/log_record.h"
#include "table/placement/name_list.h"
#include "table/placement/shard_balancing.h"
#include "table/placement/shard_repair.h"

namespace tillerkv {
namespace {

// Ends the moves of one shard. The topology does not say which outgoing replica an incoming server replaces, so each
// step chooses the pair that leaves the most failure domains.
class ShardMoves {
 public:
  ShardMoves(const ClusterView& view, const FailureDomains& domains, proto::Topology& next, int index)
      : view_(view), domains_(domains), shard_(*next.mutable_shards(index)), index_(index) {}

  void cancel_move_to(const std::string& target) {
    count_probe("shard_move_canceled");
    LOG_INFO("canceling the move of shard {} to {}", quote_key(shard_.begin()), target);
    remove_name(*shard_.mutable_incoming(), target);
    if (shard_.outgoing_size() <= shard_.incoming_size()) return;
    const DomainList final_domains = domains_.list_final_domains(shard_);
    remove_name(*shard_.mutable_outgoing(), std::ranges::max(shard_.outgoing(), {}, [&](const std::string& name) {
      return std::pair(final_domains.count_servers(domains_.get_domain(name)) == 0, rank_replica(name));
    }));
  }

  void cancel_move_from(const std::string& source) {
    remove_name(*shard_.mutable_outgoing(), source);
    if (shard_.incoming().empty()) return;
    const DomainList final_domains = domains_.list_final_domains(shard_);
    cancel_move_to(std::ranges::min(shard_.incoming(), {}, [&](const std::string& name) {
      return std::pair(final_domains.count_servers(domains_.get_domain(name)) == 1, rank_replica(name));
    }));
  }

  void complete_move_if_ready(const std::string& target) {
    const ServerView& server = view_.get_server(target);
    // A server that has flushed less than the log has discarded would lose the shard in a restart.
    if (!view_.has_durable_copy(target, index_) || !server.is_healthy ||
        server.status->flushed_index() < view_.trim_index) {
      return;
    }
    if (shard_.replicas_size() >= kShardReplicaCount && !shard_.outgoing().empty()) {
      DomainList domains = domains_.list_domains(shard_.replicas());
      domains.add_domain(domains_.get_domain(target));
      // A target in a further domain makes up for that of any source.
      const bool adds_domain = domains.count_servers(domains_.get_domain(target)) == 1;
      const std::string source = std::ranges::min(shard_.outgoing(), {}, [&](const std::string& name) {
        return std::pair(!adds_domain && domains.count_servers(domains_.get_domain(name)) == 1, rank_replica(name));
      });
      if (!view_.is_down(source) && !view_.find_report(target, index_)->has_full_history()) return;
      if (may_hold_last_snapshot_copy(source, target)) return;
      count_probe(view_.is_down(source) || !view_.get_server(source).is_connected ? "shard_replica_rebuilt"
                                                                                  : "shard_replica_moved");
      LOG_INFO("shard {} has moved from {} to {}", quote_key(shard_.begin()), source, target);
      remove_name(*shard_.mutable_outgoing(), source);
      remove_name(*shard_.mutable_replicas(), source);
    }
    remove_name(*shard_.mutable_incoming(), target);
    shard_.add_replicas(target);
  }

 private:
  // A copy omits the versions of a source that does not reply to it, and that source may only be paused or cut off.
  bool may_hold_last_snapshot_copy(const std::string& source, const std::string& target) const {
    // An import waits for the moves of its shards, and must not wait for a snapshot.
    if (view_.is_dead(source) || find_server(*view_.topology, source)->is_disk_lost() ||
        is_shard_reserved(*view_.topology, index_)) {
      return false;
    }
    const auto find_oldest_version = [this](const std::string& name) {
      const proto::ShardReport* report = view_.find_report(name, index_);
      return report && report->readable_from() != 0 ? report->readable_from() : ~Version{0};
    };
    const Version source_version = view_.find_report(source, index_) ? find_oldest_version(source) : 0;
    Version other_version = find_oldest_version(target);
    for (const std::string& name : shard_.replicas()) {
      if (name != source) other_version = std::min(other_version, find_oldest_version(name));
    }
    // The log and the reports name only the oldest pins, so each later version may be pinned too.
    const auto may_need_source = [&](Version pinned_version) { return pinned_version < other_version; };
    const auto has_such_pin = [&](const auto& entry) {
      const auto& status = entry.second.status;
      return status && (std::ranges::any_of(status->pins(), may_need_source, &proto::PinReport::version) ||
                        std::ranges::any_of(status->unrenewed_pin_versions(), may_need_source));
    };
    return source_version < other_version &&
           (may_have_unknown_pin_below(other_version) || std::ranges::any_of(view_.servers, has_such_pin));
  }

  // After all servers have restarted, each version from the GC watermark on may have a pin that none of them reports.
  // A server proposes a watermark only once it knows all logged pins, and once the first version has expired.
  bool may_have_unknown_pin_below(Version version) const {
    Version gc_watermark = kGenesisPoint.version;
    for (const auto& [name, server] : view_.servers) {
      if (!server.status) continue;
      if (server.status->proposed_gc_watermark() != 0) return false;
      gc_watermark = std::max(gc_watermark, server.status->gc_watermark());
    }
    return gc_watermark < version;
  }

  // Higher for a server that is more useful to keep.
  std::tuple<bool, bool, bool> rank_replica(const std::string& name) const {
    return {!view_.is_down(name), !view_.topology->servers(domains_.get_server_index(name)).is_draining(),
            view_.has_durable_copy(name, index_)};
  }

  const ClusterView& view_;
  const FailureDomains& domains_;
  proto::Shard& shard_;
  int index_;
};

}  // namespace

void cancel_moves_from(const ClusterView& view, const std::string& source, proto::Topology& next) {
  const FailureDomains domains(*view.topology);
  for (int index = 0; index < next.shards_size(); ++index) {
    if (contains_name(next.shards(index).outgoing(), source))
      ShardMoves(view, domains, next, index).cancel_move_from(source);
  }
}

std::string find_filling_source(const ClusterView& view) {
  std::map<std::string_view, std::uint64_t> sizes;
  std::uint64_t total_bytes = 0;
  for (const auto& [name, server] : view.servers) {
    if (!server.status) continue;
    for (const proto::ShardReport& report : server.status->shards()) sizes[name] += report.size_bytes();
    total_bytes += sizes[name];
  }
  // The disk of a server with an ordinary share fills through compaction or copies, which slower commits do not
  // relieve.
  const auto is_filling = [&](const std::string& name) {
    return view.get_server(name).is_disk_filling && sizes[name] > 2 * total_bytes / view.servers.size();
  };
  for (const proto::Shard& shard : view.topology->shards()) {
    const auto source = std::ranges::find_if(shard.outgoing(), is_filling);
    if (source == shard.outgoing().end()) continue;
    if (2 * std::ranges::count_if(shard.replicas(), is_filling) > shard.replicas_size()) return *source;
  }
  return "";
}

void plan_shard_placement(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next) {
  const FailureDomains domains(*view.topology);
  for (int index = 0; index < next.shards_size(); ++index) {
    ShardMoves moves(view, domains, next, index);
    for (const std::string& target : view.topology->shards(index).incoming()) {
      if (view.is_dead(target) || view.topology->servers(domains.get_server_index(target)).is_draining()) {
        moves.cancel_move_to(target);
      } else {
        moves.complete_move_if_ready(target);
      }
    }
  }
  MovePlan plan(view, domains, usage, next);
  replace_stalled_targets(plan);
  start_repairs(plan);
  start_balancing(plan);
}

}  // namespace tillerkv
