#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "table/client/log_directory.h"

namespace tillerkv {

// Registers each watch with one replica of every shard that it overlaps. It does not retry: any failure ends the
// watch with an error, and later watches prefer other replicas. Needs no leader, and connects only when it is used.
class WatchRouter {
 public:
  // Receives the replies that proto::WatchReply describes, without their `id`. Must not call the router.
  using Callback = std::move_only_function<void(proto::WatchReply&)>;

  WatchRouter(EventLoop& loop, const LogDirectory& directory);

  // Returns the ID for cancel_watch. `range` is valid and not empty. Never calls `callback` from inside this call.
  Result<std::uint64_t> add_watch(const KeyRange& range, Callback callback);
  // No callback follows. Does nothing if the watch has ended.
  void cancel_watch(std::uint64_t id);

 private:
  struct Replica {
    std::unique_ptr<Channel> channel;
    std::optional<Instant> failure_time;
    std::uint64_t first_live_id = 0;  // Watches with lower IDs were sent on channels that have closed.
    std::uint64_t applied_index = 0;
    // Consecutive progress checks at which the replica was behind the log and had applied nothing.
    int stalled_check_count = 0;
  };

  struct Watch {
    Callback callback;
    std::vector<Replica*> parts;  // Part i has the watch's ID plus i.
    std::size_t registered_count = 0;
    CommitPoint point;
  };
  using Watches = std::map<std::uint64_t, Watch>;

  // The watches with IDs in [next_id, end_id) that have a part on `replica` have yet to be told of `error`.
  struct Loss {
    const Replica* replica;
    Error error;
    std::uint64_t next_id;
    std::uint64_t end_id;
  };

  // Returns null if no replica of `shard` has an address.
  Replica* select_replica(const proto::Shard& shard);
  Result<void> handle_message(Replica& replica, proto::Message& message);
  void drop_replica(Replica& replica, const Error& cause);
  // Reports a bounded part of the losses, because the loop also serves commits.
  void report_losses();
  void check_progress();
  Watches::iterator remove_watch(Watches::iterator entry);

  EventLoop& loop_;
  const LogDirectory& directory_;
  std::map<std::string, Replica> replicas_;  // By name. Never erased.
  Watches watches_;
  std::uint64_t next_id_ = 1;
  int failure_count_ = 0;  // Since the last registration that succeeded.
  std::deque<Loss> losses_;
  std::unique_ptr<Timer> progress_timer_;
  std::unique_ptr<Timer> loss_timer_;
};

}  // namespace tillerkv
