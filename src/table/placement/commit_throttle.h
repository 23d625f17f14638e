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
// replica permits a far longer lag: slower commits would not help it, but the log is not trimmed without it. Performs
// no I/O.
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
  // For a server whose connection has closed.
  void remove_server(const std::string& name);

  // Returns the lowest limit of any shard. A shard without a connected replica sets none.
  std::optional<Limit> compute_limit() const;

 private:
  struct Progress {
    bool is_connected = false;
    std::uint64_t applied_index = 0;
    std::int64_t limit_offset = 0;
    std::optional<Instant> stall_start;  // Since then, applied_index has been below the commit index and unchanged.
    bool is_stalled = false;
    std::int64_t stalled_limit_offset = 0;  // Replaces limit_offset while only one other replica applies records.
  };
  using Servers = std::map<std::string, Progress>;

  const LogSizeHistory& history_;
  std::int64_t max_lag_bytes_;
  Servers servers_;
  // The distinct replica sets, which are far fewer than the shards.
  std::vector<std::vector<Servers::const_iterator>> replica_sets_;
};

}  // namespace tillerkv
