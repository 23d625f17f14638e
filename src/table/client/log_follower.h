#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/log_record.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Delivers committed records in order, from whichever log replica has them. Destruction is allowed inside a handler.
class LogFollower {
 public:
  struct Options {
    // 0: start at the tail.
    std::uint64_t next_index = 0;
    // How far before the end of the log a stream starts at the tail, or after a gap.
    std::uint64_t tail_bytes = 0;
    // Ascending and disjoint ranges whose mutations are delivered; absent for all.
    std::optional<std::vector<KeyRange>> filter;
    // As in FollowRequest.
    bool omits_user_values = false;
    bool accepts_watermarks = false;
    // The table server that follows, if it is one. It determines the preferred source.
    std::string server_name;
    // Whether to wait for a member that holds the next index uncommitted, instead of accepting a gap. That member may
    // have to catch up first.
    bool awaits_uncommitted_records = true;
    // How long to wait for the notice of a replica that may still hold the records, before accepting a gap.
    Duration gap_delay = 1s;
    // If not 0, the source's unconsumed bytes are limited to this value, which doubles every 500 ms.
    std::uint64_t initial_window_bytes = 0;
  };

  struct Handlers {
    // The stream continues after `base` and not at the expected index, which was 0 or is trimmed on every replica.
    std::function<void(const proto::LogBase& base)> handle_gap;
    // The records that arrived in one loop iteration. Flow control releases them when the call returns.
    std::function<void(std::span<const LogRecordPtr> records)> handle_records;
  };

  LogFollower(EventLoop& loop, const ReplicaDiscovery& directory, Options options, Handlers handlers);
  ~LogFollower();

  // Reports a committed record that is needed soon. A replica that holds it advances its commit point, and a source
  // that does not deliver it is replaced. It costs no message if the record arrives by itself.
  void add_commit_hint(const CommitPoint& point);
  // While paused, the follower buffers one window of records, and delivers them only before a gap.
  void set_paused(bool is_paused);

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
