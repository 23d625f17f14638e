#pragma once

#include <atomic>
#include <map>

#include "bench/arcade/action.h"
#include "bench/arcade/options.h"
#include "bench/arcade/traffic_source.h"
#include "runtime/event_loop.h"

namespace tillerkv::bench {

// One part of a run with --actor-hosts. The parts do not forward requests to each other. Instead, each draws arrivals
// for all actors, and runs those of its own groups. It keeps nothing for each actor. If its lease ends, it joins again.
class HostEngine final : public TrafficSource {
 public:
  HostEngine(EventLoop& loop, EventLoop& renewal_loop, const BenchOptions& options, std::uint64_t seed);

  Future<void> prepare() override;
  Future<Observations> run_traffic(Instant start_time) override;
  std::int64_t get_commit_count() const override { return commit_count_.load(std::memory_order_relaxed); }

 private:
  struct Group {
    std::uint64_t owner_id = 0;  // The lease that its row named at the last change of the directory.
    std::uint32_t node = 0;      // Its latencies are recorded there: at this engine, or the failed one that had it.
    // This host owns it, or is about to claim it from an ended one.
    bool is_served = false;
  };
  // By group: the lease that had it before this engine.
  using PreviousOwners = std::map<std::uint32_t, std::uint64_t>;

  Future<void> open_host();
  Future<void> rejoin_after_end();
  void update_groups();
  // Runs the arrivals that the failed ones of `owners` have missed.
  Future<void> replay_arrivals(PreviousOwners owners);
  // Stores through which time this engine has run its arrivals.
  Future<void> publish_progress();
  Future<void> generate_arrivals();
  Future<void> run_action(ActorId actor, std::uint32_t node, Instant arrival);
  Duration draw_interval();
  ActorHostStatistics get_host_statistics() const;
  void track_task(Future<void> task);
  std::uint32_t get_own_node() const { return options_.part_index % options_.addresses.size(); }

  EventLoop& loop_;
  EventLoop& renewal_loop_;
  const BenchOptions& options_;
  const ZipfDistribution all_actors_;
  Random random_;
  Instant opening_time_;
  Instant start_time_ = Instant::max();
  Instant arrival_end_ = Instant::max();
  Instant next_arrival_ = Instant::min();  // The earlier ones have been run or skipped.
  std::size_t task_count_ = 0;
  Observations observations_;
  std::atomic<std::int64_t> commit_count_ = 0;
  std::vector<Group> groups_;
  ActorHostStatistics earlier_statistics_;  // The totals of the hosts that have ended.
  std::optional<ActorHost> host_;
  std::optional<Database> client_;
};

}  // namespace tillerkv::bench
