#pragma once

#include <deque>

#include "table/client/log_follower.h"

namespace tillerkv {

// Reads ahead, from the other log replicas, the committed records that one replica lacks and the lease holder no longer
// has in memory. It uses a connection of its own, so it delays no acknowledgement, and buffers two follower windows.
class ReplicaCatchUp {
 public:
  // Receives the records that have arrived, or none for a base.
  using InputHandler = std::function<void(std::span<const LogRecordPtr>)>;

  ReplicaCatchUp(EventLoop& loop, const ReplicaDiscovery& discovery, std::uint64_t next_index,
                 const CommitPoint& commit_point, std::uint64_t catch_up_window_bytes, InputHandler handle_input);

  // Returns, once, the base that precedes the buffered records, if it is after `sent_index`. Fails if the records
  // before it are not known to be trimmed; the catch-up is then unusable. `trim_index` and `commit_index` are the lease
  // holder's.
  Result<std::optional<proto::LogBase>> take_base(std::uint64_t sent_index, std::uint64_t trim_index,
                                                  std::uint64_t commit_index);
  // Discards the records before `index`. Returns null unless record `index` has arrived.
  const LogRecord* find_record(std::uint64_t index);

 private:
  const ReplicaDiscovery& discovery_;
  InputHandler handle_input_;
  std::optional<proto::LogBase> base_;
  std::deque<LogRecordPtr> records_;
  LogFollower follower_;
};

}  // namespace tillerkv
