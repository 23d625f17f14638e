#include "table/placement/commit_throttle.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

// At 60,000 commits/s, the default limit on the apply lag is reached after about twice this time.
constexpr Duration kStallTimeout = 500ms;
// A row of 30 bytes takes this many times its size in a write buffer, by which the store counts unflushed bytes.
constexpr std::uint64_t kCreditPerLogByte = 4;
// Without credit the nodes refuse all writes but deletions, which proceed within this lag.
constexpr std::int64_t kMinLagBytes = std::int64_t{256} << 10;
// The commit rate can grow by this factor from one status of a server to the next.
constexpr double kRateMargin = 2;
// The lag of a stalled replica, in multiples of max_lag_bytes. That is 2 GiB by default, half of the smallest log disk.
constexpr std::int64_t kStalledLagFactor = 64;
// Each change of Server.unapplied_log_bytes takes a topology record. It reaches its maximum in this many steps.
constexpr std::int64_t kRecordedLagStepCount = 64;

}  // namespace

void CommitThrottle::set_topology(const proto::Topology& topology) {
  for (const proto::Server& server : topology.servers()) {
    servers_.try_emplace(server.name(),
                         Progress{.earlier_lag_bytes = static_cast<std::int64_t>(server.unapplied_log_bytes())});
  }
  std::set<std::set<std::string_view>> name_sets;
  for (const proto::Shard& shard : topology.shards()) {
    if (!shard.is_lost()) name_sets.emplace(shard.replicas().begin(), shard.replicas().end());
  }
  replica_sets_.clear();
  for (const auto& names : name_sets) {
    auto& replicas = replica_sets_.emplace_back();
    for (const std::string_view name : names) replicas.emplace_back(servers_.try_emplace(std::string(name)).first);
  }
}

void CommitThrottle::record_progress(const std::string& name, std::uint64_t applied_index,
                                     std::int64_t committed_offset, Instant now,
                                     std::optional<std::uint64_t> space_credit) {
  Progress& server = servers_[name];
  const std::int64_t applied_offset = history_.estimate_offset(applied_index);
  std::optional<Instant> stall_start;
  if (server.is_connected && applied_index == server.applied_index && applied_offset < committed_offset) {
    stall_start = server.stall_start.value_or(now);
  }
  const std::int64_t unreported_bytes = estimate_unreported_bytes(server, applied_offset, now);
  std::int64_t lag_bytes = max_lag_bytes_ + unreported_bytes;
  if (space_credit)
    lag_bytes =
        std::min(lag_bytes, std::max(kMinLagBytes, static_cast<std::int64_t>(*space_credit / kCreditPerLogByte)));
  // The backlog of earlier leases does not count, so that a new leader can commit at once.
  const std::int64_t window_start = std::max<std::int64_t>(applied_offset, 0);
  const auto advance_limit = [&](std::int64_t limit_offset, std::int64_t window_bytes) {
    // A server that is far behind, as after a restart, permits half of what it applies. Commits then slow down while it
    // catches up, instead of stopping.
    std::int64_t catch_up_limit = committed_offset - 1;
    if (server.is_connected && !server.is_stalled) {
      const std::int64_t applied_bytes = applied_offset - history_.estimate_offset(server.applied_index);
      catch_up_limit =
          std::max(limit_offset, committed_offset - max_lag_bytes_) + std::max<std::int64_t>(applied_bytes, 0) / 2;
    }
    return std::max(window_start + window_bytes, std::min(catch_up_limit, committed_offset + window_bytes));
  };
  server = {.is_connected = true,
            .applied_index = applied_index,
            .applied_offset = window_start,
            .limit_offset = advance_limit(server.limit_offset, lag_bytes),
            .lag_limit_offset = advance_limit(server.lag_limit_offset, max_lag_bytes_ + unreported_bytes),
            .unreported_bytes = unreported_bytes,
            .report_time = now,
            .stall_start = stall_start,
            .is_stalled = stall_start && now - *stall_start >= kStallTimeout,
            .earlier_lag_bytes = applied_index < history_.get_first_index() ? server.earlier_lag_bytes : 0};
}

// The estimate follows the applied log, not the committed one, which would make the commit rate oscillate. It averages
// over one interval, because requested statuses can arrive close together.
std::int64_t CommitThrottle::estimate_unreported_bytes(const Progress& previous, std::int64_t applied_offset,
                                                       Instant now) const {
  if (!previous.is_connected || status_interval_ <= kMinStatusInterval) return 0;
  const double elapsed_intervals = to_seconds(now - previous.report_time) / to_seconds(status_interval_);
  const double applied_bytes = static_cast<double>(std::max<std::int64_t>(applied_offset - previous.applied_offset, 0));
  return static_cast<std::int64_t>(kRateMargin * applied_bytes / std::max(elapsed_intervals, 1.0) +
                                   std::max(1 - elapsed_intervals, 0.0) *
                                       static_cast<double>(previous.unreported_bytes));
}

std::int64_t CommitThrottle::get_permitted_lag_bytes(const std::string& name) const {
  return max_lag_bytes_ + servers_.at(name).unreported_bytes;
}

void CommitThrottle::remove_server(const std::string& name, bool is_copying) {
  servers_[name].is_connected = false;
  servers_[name].is_copying = is_copying;
}

std::optional<CommitThrottle::Limit> CommitThrottle::compute_limit() const {
  const auto get_rank = [](const Progress& server) {
    return server.is_connected
               ? std::tuple(true, !server.is_stalled, server.limit_offset, server.applied_index)
               : std::tuple(false, server.is_copying, server.get_lag_start_offset(), server.applied_index);
  };
  std::optional<Limit> lowest;
  const auto lower_limit = [&](const std::string& name, std::int64_t offset) {
    if (!lowest || offset < lowest->offset) lowest = Limit{name, offset};
  };
  for (const ReplicaSet& replicas : replica_sets_) {
    const Servers::value_type* best = nullptr;
    const Servers::value_type* second_best = nullptr;
    bool is_complete = true;
    for (const auto& replica : replicas) {
      is_complete &= replica->second.is_connected;
      if (!best || get_rank(replica->second) > get_rank(best->second)) {
        second_best = std::exchange(best, &*replica);
      } else if (!second_best || get_rank(replica->second) > get_rank(second_best->second)) {
        second_best = &*replica;
      }
    }
    if (!best) continue;
    if (best->second.is_connected) lower_limit(best->first, best->second.limit_offset);
    const auto& [name, server] = second_best ? *second_best : *best;
    if (server.is_copying) continue;
    if (!server.is_connected) {
      lower_limit(name, server.get_lag_start_offset() + get_max_disconnected_lag_bytes());
    } else if (server.is_stalled) {
      lower_limit(name, server.get_lag_start_offset() + kStalledLagFactor * max_lag_bytes_);
    } else {
      // Only most replicas together refuse commits for a lack of space.
      lower_limit(name, is_complete ? server.limit_offset : server.lag_limit_offset);
    }
  }
  return lowest;
}

std::int64_t CommitThrottle::get_max_disconnected_lag_bytes() const {
  return std::max(kStalledLagFactor * max_lag_bytes_, log_retention_bytes_);
}

std::map<std::string, std::int64_t> CommitThrottle::compute_unapplied_bytes(std::int64_t committed_offset) const {
  std::map<std::string, std::int64_t> unapplied_bytes;
  for (const auto& [name, server] : servers_) {
    if (server.earlier_lag_bytes != 0) unapplied_bytes[name] = server.earlier_lag_bytes;
  }
  const std::int64_t max_bytes = get_max_disconnected_lag_bytes();
  const std::int64_t step_bytes = std::max<std::int64_t>(max_bytes / kRecordedLagStepCount, 1);
  const auto is_working = [](const auto& replica) { return replica->second.is_working(); };
  for (const ReplicaSet& replicas : replica_sets_) {
    if (std::ranges::count_if(replicas, is_working) >= 2) continue;
    for (const auto& replica : replicas) {
      if (is_working(replica)) continue;
      const std::int64_t lag_bytes = committed_offset - replica->second.get_lag_start_offset();
      unapplied_bytes[replica->first] = lag_bytes >= max_bytes ? max_bytes : lag_bytes / step_bytes * step_bytes;
    }
  }
  return unapplied_bytes;
}

}  // namespace tillerkv
