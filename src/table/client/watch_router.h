#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/watch_source.h"
#include "table/client/notifier_pool.h"

namespace tillerkv {

// Registers each watch with one replica of every shard that it overlaps. It does not retry: any failure ends the
// watch with an error, and later watches prefer other replicas. Needs no leader, and connects only when it is used.
class WatchRouter : public WatchSource {
 public:
  WatchRouter(EventLoop& loop, const ReplicaDiscovery& directory);

  // The number of shards that `range` overlaps, or 0 without a shard map.
  std::size_t count_registrations(const KeyRange& range) const override;
  Result<std::uint64_t> add_watch(const KeyRange& range, Callback callback) override;
  void cancel_watch(std::uint64_t id) override;

 private:
  using Replica = NotifierPool::Replica;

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

  Result<void> handle_message(Replica& replica, proto::Message& message);
  void drop_replica(Replica& replica, const Error& cause);
  // Reports a bounded part of the losses, because the loop also serves commits.
  void report_losses();
  Watches::iterator remove_watch(Watches::iterator entry);

  const ReplicaDiscovery& directory_;
  NotifierPool pool_;
  // By replica name. Watches with lower IDs were sent on channels that have closed.
  std::map<std::string, std::uint64_t> first_live_ids_;
  Watches watches_;
  std::uint64_t next_id_ = 1;
  std::deque<Loss> losses_;
  std::unique_ptr<Timer> loss_timer_;
};

}  // namespace tillerkv
