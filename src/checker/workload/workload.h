// Random load on the public client, recorded for the history checker.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "checker/history/history.h"
#include "runtime/event_loop.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::checker {

struct WorkloadOptions {
  // Begins every key and caller-owned client ID. Workloads whose histories are merged share it and `player_count`.
  // No row may exist below it at the start.
  std::string key_prefix = "chaos/";
  // Distinguishes the workloads that share `key_prefix`.
  std::string name = "w0";
  // Each player has about 15 rows. Fewer players cause more conflicts.
  std::uint64_t player_count = 100;
  double actions_per_second = 1000;
  // The share of actions that run an actor in cached sessions. Each makes about 20 calls.
  std::uint64_t actor_percent = 0;
  // The share of the other actions that watch a key and then change it.
  std::uint64_t watch_percent = 0;
  // The share of actions that run several engines with owner leases.
  std::uint64_t engine_percent = 0;
  // The number of such groups of engines that run at a time in addition. Each watches all leases, so a share of a high
  // rate would cause a quadratic load.
  std::size_t engine_group_count = 0;
  // The number of actor sets that run at a time, each on several actor hosts.
  std::size_t actor_set_count = 0;
  // At most one import runs at a time.
  double imports_per_second = 0;
  // The number of change feeds that run at a time.
  std::size_t feed_count = 0;
  // The share of actions that use a client ID, delete it and use it again.
  std::uint64_t deletion_percent = 0;
  // The share of actions that produce and consume the messages of a queue. Each makes about 15 commits.
  std::uint64_t queue_percent = 0;
  // An action that arrives while this many are in progress is skipped.
  std::size_t max_concurrency = 256;
  // Stale and explicit snapshots have their own rate and concurrency, so that they continue during an election.
  double leaderless_snapshots_per_second = 100;
  std::size_t max_value_padding_bytes = 16;
  // Of an ordinary call.
  Duration timeout = 15s;
  // Some commits draw a timeout up to this one, to produce unknown outcomes.
  Duration max_short_timeout = 5ms;
  // Long-open transactions and snapshots wait up to this long between operations.
  Duration max_open_duration = 1s;
  // Whether the leader's budget for reservations is so small that it can end a run of this workload.
  bool may_exceed_reservation_budget = false;
  // The clock of the history. Default: that of the loop.
  std::function<Time()> get_time;
};

// Has no thread, clock or randomness of its own. Use it on `loop` only.
class Workload {
 public:
  // `databases` run on `loop`, and each should prefer another node. Close them before destroying the workload.
  // An event is added to `history` when its call completes.
  Workload(EventLoop& loop, std::vector<Database> databases, WorkloadOptions options, History& history);
  ~Workload();

  void start_actions();

  // Starts no more actions, waits until every action has ended and every unknown outcome is resolved, and reads all
  // rows. Fails if that takes longer than about `timeout`, if an item or gold was lost or duplicated, or if any call
  // returned an error that no fault explains. On success, the history is complete; after a
  // timeout, closing the databases completes it.
  Future<void> finish_actions(Duration timeout);
  // The same without the read, for workloads that share their rows with one that finishes later.
  Future<void> stop_actions(Duration timeout);

  // The number of write commits that were acknowledged so far.
  std::uint64_t get_commit_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv::checker
