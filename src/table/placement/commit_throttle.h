#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common.pb.h"
#include "common/time.h"
#include "table/placement/log_size_history.h"

namespace tillerkv {

// Flow control from the shard replicas to the leader. Each connected server permits commits up to a log offset, and
// each shard permits what its second-best connected replica does. While another one applies records, a stalled
// replica permits a far longer lag: slower commits would not help it, but the log is not trimmed without it. The same
// holds for a disconnected replica if no two are connected. That lag includes Server.unapplied_log_bytes of earlier
// leases. Performs no I/O.
class CommitThrottle {
 public:
  struct Limit {
    std::string server_name;
    std::int64_t offset = 0;  // New batches wait while the committed offset is above it.
  };

  CommitThrottle(const LogSizeHistory& history, std::int64_t max_lag_bytes)
      : history_(history), max_lag_bytes_(max_lag_bytes) {}

  void set_topology(const proto::Topology& topology);
  // A low `space_credit` (RowStore::get_space_credit) reduces the permitted lag, so that the lagging commits fit in it.
  void record_progress(const std::string& name, std::uint64_t applied_index, std::int64_t committed_offset, Instant now,
                       std::optional<std::uint64_t> space_credit = std::nullopt);
  // For a server that applies no records. One that `is_copying` its rows instead sets no limit at all.
  void remove_server(const std::string& name, bool is_copying = false);
  // The space that the log members reserve for the log. Disconnected replicas permit at least this lag.
  void set_log_retention(std::int64_t bytes) { log_retention_bytes_ = bytes; }
  // A server's last status is up to `interval` old. Above kMinStatusInterval, the server also permits the log that it
  // will apply until its next one, as estimated from its last two.
  void set_status_interval(Duration interval) { status_interval_ = interval; }

  // Of the last status of a server with enough space.
  std::int64_t get_permitted_lag_bytes(const std::string& name) const;
  // Returns the lowest limit of any shard.
  std::optional<Limit> compute_limit() const;
  // Returns the next values of Server.unapplied_log_bytes, by name. An absent value is 0.
  std::map<std::string, std::int64_t> compute_unapplied_bytes(std::int64_t committed_offset) const;

 private:
  struct Progress {
    bool is_connected = false;
    bool is_copying = false;
    std::uint64_t applied_index = 0;
    std::int64_t applied_offset = 0;  // At least 0. It stays after a disconnection.
    std::int64_t limit_offset = 0;
    std::int64_t lag_limit_offset = 0;  // Like limit_offset, without regard to the space credit.
    std::int64_t unreported_bytes = 0;  // See set_status_interval.
    Instant report_time{};
    std::optional<Instant> stall_start;  // Since then, applied_index has been below the commit index and unchanged.
    bool is_stalled = false;
    std::int64_t earlier_lag_bytes = 0;  // At the start of the lease. 0 once the server has applied those records.

    bool is_working() const { return is_connected ? !is_stalled : is_copying; }
    std::int64_t get_lag_start_offset() const { return applied_offset - earlier_lag_bytes; }
  };
  using Servers = std::map<std::string, Progress>;
  using ReplicaSet = std::vector<Servers::const_iterator>;

  std::int64_t estimate_unreported_bytes(const Progress& previous, std::int64_t applied_offset, Instant now) const;
  std::int64_t get_max_disconnected_lag_bytes() const;

  const LogSizeHistory& history_;
  std::int64_t max_lag_bytes_;
  std::int64_t log_retention_bytes_ = 0;
  Duration status_interval_{};
  Servers servers_;
  // The distinct replica sets, which are far fewer than the shards.
  std::vector<ReplicaSet> replica_sets_;
};

}  // namespace tillerkv
