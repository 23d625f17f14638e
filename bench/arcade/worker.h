#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <memory>

#include "bench/arcade/action.h"
#include "bench/arcade/options.h"
#include "bench/arcade/traffic_source.h"
#include "runtime/event_loop.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

// Runs the actors with actor % (part count * thread count) == `partition_index` on one loop, with one client for each
// of their home nodes. Use it only on that loop, or while the loop is not running.
class Worker final : public TrafficSource {
 public:
  Worker(EventLoop& loop, const BenchOptions& options, std::uint32_t partition_index,
         const std::vector<double>& actor_probabilities, const ActorDistribution& all_actors, std::uint64_t seed);

  Future<void> prepare() override;
  Future<Observations> run_traffic(Instant start_time) override;
  std::int64_t get_commit_count() const override { return commit_count_.load(std::memory_order_relaxed); }

 private:
  // The client of the actors that have one home node. It moves to another node when that one fails.
  struct Home {
    Database client;
    std::vector<ActorId> actors;
    ClientStatistics initial_statistics;
    // Counts the client's connections. A session from an earlier connection must be reopened.
    std::uint64_t connection_count = 0;
    std::size_t next_reopen_index = 0;
    std::size_t reopen_task_count = 0;
    // The actors that have yet to open a session on this connection, and when the connection was detected.
    std::size_t stale_session_count = 0;
    Instant connection_time;
  };

  struct ActorSession {
    std::optional<Session> session;
    std::uint64_t connection_count = 0;
    // The actions of a cached session that have started and not ended.
    std::uint32_t pipelined_action_count = 0;
  };

  // Traffic generation, in worker.cpp.
  Result<void> create_homes();
  Future<void> generate_arrivals();
  Future<void> generate_snapshot_reads();
  Future<void> run_closed_loop();
  void start_ready_actors();
  Future<void> read_snapshot(ActorId actor, Instant arrival);
  void detect_reconnection(Home& home);
  void start_reopening(Home& home);
  Future<void> reopen_sessions(Home& home);
  // Counts `task` as running until it completes.
  void track_task(Future<void> task);
  Future<void> sleep_until(Instant time);

  // The work of one actor, in worker_actor.cpp.
  // `opened_session` is the actor's next session, if open_sessions has opened it.
  Future<void> run_actor(ActorId actor, std::optional<Session> opened_session = {});
  Future<void> run_action(Action action, Instant arrival, std::optional<Promise<void>> first_attempt = {});
  std::optional<Instant> take_arrival(ActorId actor);
  Future<void> replace_session(ActorId actor, std::optional<Session> opened_session);
  Future<void> open_session(ActorId actor, std::optional<Session> opened_session);
  Future<bool> resolve_outcome(Database client, Error error);
  void record_error(const Error& error);
  void record_action(const Action& action, Instant arrival, const Result<bool>& is_committed);
  bool needs_session(ActorId actor);
  std::vector<CacheRange> make_cache_ranges(ActorId actor);

  std::size_t get_home_node(ActorId actor) const { return actor % homes_.size(); }
  Home& get_home(ActorId actor) { return *homes_[get_home_node(actor)]; }
  ActorSession& get_session(ActorId actor) { return sessions_[actor / partition_count_]; }

  EventLoop& loop_;
  const BenchOptions& options_;
  const DataSet data_set_;
  const std::uint32_t partition_index_;
  const std::uint32_t partition_count_;
  const ActorDistribution& all_actors_;
  const ActorDistribution own_actors_;
  // Separate from `action_random_`, so that a seed gives the same arrivals at any latency.
  Random arrival_random_;
  Random action_random_;

  Instant start_time_;
  Instant arrival_end_;
  // No attempt starts after this time.
  Instant drain_deadline_ = Instant::max();

  // The arrival times of the actions that have not started, for each actor that is running or ready. An actor with a
  // cached session is running until the commit of its last action is submitted.
  absl::flat_hash_map<ActorId, std::list<Instant>> busy_actors_;
  std::deque<ActorId> ready_actors_;
  std::size_t running_actor_count_ = 0;
  bool is_starting_actors_ = false;
  std::size_t task_count_ = 0;
  // The highest sequence whose outcome was reported as unknown, by client ID.
  std::map<std::string, std::uint64_t> unknown_sequences_;

  Observations observations_;
  std::atomic<std::int64_t> commit_count_ = 0;
  std::vector<ActorSession> sessions_;
  // By node index; empty for a node that is home to none of these actors.
  std::vector<std::optional<Home>> homes_;
};

}  // namespace tillerkv::bench
