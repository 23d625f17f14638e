#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "bench/arcade/action.h"
#include "bench/arcade/options.h"
#include "bench/arcade/traffic_source.h"
#include "runtime/event_loop.h"

namespace tillerkv::bench {

// One part of a run with --owner-leases. It starts with the actors of its part, and takes over a share of those of each
// engine whose lease ends. If its own lease ends, it resolves its pending commits, and continues without actors.
class Engine final : public TrafficSource {
 public:
  // `actor_probabilities` outlives the engine.
  Engine(EventLoop& loop, EventLoop& renewal_loop, const BenchOptions& options,
         const std::vector<double>& actor_probabilities, const ActorDistribution& all_actors, std::uint64_t seed);

  Future<void> prepare() override;
  Future<Observations> run_traffic(Instant start_time) override;
  std::int64_t get_commit_count() const override { return commit_count_.load(std::memory_order_relaxed); }

 private:
  struct Actor {
    std::optional<Session> session;
    std::vector<Instant> waiting_arrivals;  // Until the session is open.
    std::size_t node = 0;                   // Of the engine that it came from. Its latencies are recorded there.
  };

  Future<void> open_lease();
  // Yields the number of sessions that have opened. Fails if an actor may be left without an engine.
  Future<std::int64_t> claim_actors(std::vector<ActorId> actors, std::size_t node);
  Future<void> follow_leases(Stream<LeaseRecord> changes);
  Future<void> take_over_ended_leases();
  Future<void> take_over_share(LeaseRecord ended, ListSessionsOptions share);
  // Stores through which time this engine has generated arrivals. The engines that take over continue from there.
  Future<void> publish_progress();
  Future<void> generate_arrivals(std::vector<ActorId> actors, Instant begin);
  Future<void> run_action(ActorId actor, Instant arrival);
  void track_task(Future<void> task);
  std::size_t get_own_node() const { return options_.part_index % options_.addresses.size(); }

  EventLoop& loop_;
  EventLoop& renewal_loop_;
  const BenchOptions& options_;
  const std::vector<double>& actor_probabilities_;
  const ActorDistribution& all_actors_;
  // Begins the lease names of this run. The part index follows.
  const std::string name_prefix_;
  Random random_;
  Instant start_time_;
  Instant arrival_end_;
  std::size_t task_count_ = 0;
  Observations observations_;
  std::atomic<std::int64_t> commit_count_ = 0;
  absl::flat_hash_map<ActorId, Actor> actors_;  // Those of lease_.
  std::optional<OwnerLease> lease_;
  std::optional<Database> client_;
};

}  // namespace tillerkv::bench
