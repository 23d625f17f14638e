#include "bench/arcade/worker.h"

#include "client/client_factory.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

// Arrivals within this interval share one wake-up. The delay counts as latency.
constexpr Duration kMinArrivalInterval = 100us;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kSnapshotTimeout = 5s;
// The actions of an actor wait once it is part of an open_sessions call. Until then it can open its session itself,
// which goes ahead. Several small calls therefore keep the library's window full.
constexpr std::size_t kActorsPerOpening = 512;
constexpr std::size_t kOpeningsPerClient = 5;

// The limit prevents an overflow at a tiny rate.
Duration draw_arrival_interval(Random& random, double mean_seconds, const BenchOptions& options) {
  return convert_seconds(std::min(random.draw_exponential(mean_seconds), options.duration_seconds));
}

}  // namespace

Worker::Worker(EventLoop& loop, const BenchOptions& options, std::uint32_t partition_index,
               const std::vector<double>& actor_probabilities, const ActorDistribution& all_actors, std::uint64_t seed)
    : loop_(loop),
      options_(options),
      data_set_(options.get_data_set()),
      partition_index_(partition_index),
      partition_count_(options.part_count * options.thread_count),
      all_actors_(all_actors),
      own_actors_(actor_probabilities, partition_index_, partition_count_),
      arrival_random_(Random(seed).draw_bits() + partition_index),
      action_random_(arrival_random_.draw_bits()),
      sessions_(options.uses_sessions ? own_actors_.get_actor_count() : 0),
      homes_(options.addresses.size()) {}

Result<void> Worker::create_homes() {
  for (ActorId actor = partition_index_; actor < options_.get_active_actor_count(); actor += partition_count_) {
    const std::size_t node = get_home_node(actor);
    if (!homes_[node]) {
      Result<Database> client = create_database(loop_, options_.join_addresses(node, partition_index_));
      if (!client) return std::unexpected(client.error());
      homes_[node] = Home{*client};
      observations_.commits.extend_observation(node, convert_seconds(options_.duration_seconds));
    }
    if (options_.uses_sessions) homes_[node]->actors.push_back(actor);
  }
  return {};
}

Future<void> Worker::prepare() {
  if (Result<void> result = create_homes(); !result) co_return result;
  for (std::optional<Home>& home : homes_) {
    if (!home) continue;
    if (const auto snapshot = co_await home->client.snapshot(); !snapshot) co_return std::unexpected(snapshot.error());
    home->connection_count = home->client.get_statistics().connection_count;
    start_reopening(*home);
  }
  while (task_count_ > 0) (void)co_await sleep_until(loop_.get_time() + kPollInterval);
  if (observations_.first_failure.empty()) co_return {};
  co_return make_error(ErrorCode::unavailable, "{}", observations_.first_failure);
}

Future<Observations> Worker::run_traffic(Instant start_time) {
  start_time_ = start_time;
  arrival_end_ = start_time + convert_seconds(options_.duration_seconds);
  drain_deadline_ = arrival_end_ + convert_seconds(options_.drain_timeout_seconds);
  (void)co_await sleep_until(start_time);
  for (std::optional<Home>& home : homes_) {
    if (home) home->initial_statistics = home->client.get_statistics();
  }
  if (options_.concurrency == 0) track_task(generate_arrivals());
  for (std::uint32_t index = partition_index_; index < options_.concurrency; index += partition_count_) {
    track_task(run_closed_loop());
  }
  if (options_.snapshot_rate > 0) track_task(generate_snapshot_reads());
  while (task_count_ > 0) {
    (void)co_await sleep_until(loop_.get_time() + kPollInterval);
    for (std::optional<Home>& home : homes_) {
      if (home) detect_reconnection(*home);
    }
  }
  for (const std::optional<Home>& home : homes_) {
    if (!home) continue;
    const ClientStatistics statistics = home->client.get_statistics();
    observations_.attempt_count += statistics.commit_attempt_count - home->initial_statistics.commit_attempt_count;
    observations_.abort_count += statistics.abort_count - home->initial_statistics.abort_count;
    observations_.resend_count += statistics.resend_count - home->initial_statistics.resend_count;
  }
  // Only now, because an acknowledgement also discards the outcomes of lower sequences.
  for (const auto& [client_id, sequence] : unknown_sequences_) {
    if (!co_await get_home(partition_index_).client.acknowledge_outcomes(client_id, sequence)) break;
  }
  observations_.commit_count = get_commit_count();
  co_return std::move(observations_);
}

Future<void> Worker::generate_arrivals() {
  const double mean_interval = 1 / (options_.rate * own_actors_.get_traffic_share());
  const auto draw_interval = [&] { return draw_arrival_interval(arrival_random_, mean_interval, options_); };
  Instant now = start_time_;
  for (Instant arrival = start_time_ + draw_interval(); arrival < arrival_end_; arrival += draw_interval()) {
    if (arrival > now) {
      start_ready_actors();
      (void)co_await sleep_until(std::max(arrival, now + kMinArrivalInterval));
      now = loop_.get_time();
    }
    const ActorId actor = own_actors_.draw_actor(arrival_random_);
    const auto [entry, was_idle] = busy_actors_.try_emplace(actor);
    entry->second.push_back(arrival);
    if (was_idle) ready_actors_.push_back(actor);
  }
  start_ready_actors();
  co_return {};
}

void Worker::start_ready_actors() {
  // After the drain deadline, actors complete inside this loop.
  if (std::exchange(is_starting_actors_, true)) return;
  const std::size_t max_running_count = std::max(1U, options_.max_in_flight / partition_count_);
  while (!ready_actors_.empty() && running_actor_count_ < max_running_count) {
    const ActorId actor = ready_actors_.front();
    ready_actors_.pop_front();
    ++running_actor_count_;
    ++task_count_;
    run_actor(actor).then([this](const Result<void>&) {
      --running_actor_count_;
      --task_count_;
      start_ready_actors();
    });
  }
  is_starting_actors_ = false;
}

Future<void> Worker::run_closed_loop() {
  for (Instant now = loop_.get_time(); now < arrival_end_; now = loop_.get_time()) {
    if (busy_actors_.size() == own_actors_.get_actor_count()) {
      (void)co_await sleep_until(now + kPollInterval);
    } else if (const ActorId actor = own_actors_.draw_actor(arrival_random_); !busy_actors_.contains(actor)) {
      busy_actors_[actor].push_back(now);
      (void)co_await run_actor(actor);
    }
  }
  co_return {};
}

Future<void> Worker::generate_snapshot_reads() {
  Random random(action_random_.draw_bits());
  const double mean_interval = partition_count_ / options_.snapshot_rate;
  const auto draw_interval = [&] { return draw_arrival_interval(random, mean_interval, options_); };
  for (Instant arrival = start_time_ + draw_interval(); arrival < arrival_end_; arrival += draw_interval()) {
    if (arrival > loop_.get_time()) (void)co_await sleep_until(arrival);
    track_task(read_snapshot(own_actors_.draw_actor(random), arrival));
  }
  co_return {};
}

Future<void> Worker::read_snapshot(ActorId actor, Instant arrival) {
  const auto snapshot = co_await get_home(actor).client.snapshot({.allow_stale = true, .timeout = kSnapshotTimeout});
  bool is_successful = false;
  if (snapshot) {
    const auto wallet = co_await snapshot->get(make_wallet_key(actor));
    is_successful = wallet && *wallet;
    if (wallet && !*wallet && observations_.first_failure.empty()) {
      observations_.first_failure =
          fmt::format("the wallet of actor {:08x} is missing at version {}", actor, snapshot->get_version());
    }
  }
  ++observations_.snapshot_count;
  if (!is_successful) ++observations_.snapshot_error_count;
  observations_.snapshot_latencies.add_latency(get_home_node(actor), arrival - start_time_, loop_.get_time() - arrival);
  co_return {};
}

void Worker::detect_reconnection(Home& home) {
  const std::uint64_t connection_count = home.client.get_statistics().connection_count;
  if (std::exchange(home.connection_count, connection_count) == connection_count) return;
  ++observations_.reconnect_count;
  start_reopening(home);
}

void Worker::start_reopening(Home& home) {
  if (std::exchange(home.stale_session_count, home.actors.size()) == 0) home.connection_time = loop_.get_time();
  home.next_reopen_index = 0;
  while (home.reopen_task_count < kOpeningsPerClient && home.next_reopen_index < home.actors.size()) {
    ++home.reopen_task_count;
    track_task(reopen_sessions(home));
  }
}

// An actor that moves starts with an empty cache. Its bounds therefore differ from those of its previous session, whose
// rows the client would share.
std::vector<CacheRange> Worker::make_cache_ranges(ActorId actor) {
  if (!options_.caches_sessions) return {};
  KeyRange range = make_live_range(actor);
  const std::optional<Session>& previous = get_session(actor).session;
  if (previous) range.end.append(1 + previous->get_generation() % 2, '\0');
  return {{std::move(range.begin), std::move(range.end)}};
}

// A busy actor reopens its session itself.
Future<void> Worker::reopen_sessions(Home& home) {
  while (home.next_reopen_index < home.actors.size()) {
    std::vector<SessionRequest> requests;
    while (requests.size() < kActorsPerOpening && home.next_reopen_index < home.actors.size()) {
      const ActorId actor = home.actors[home.next_reopen_index++];
      if (!observations_.first_failure.empty() || !needs_session(actor) || !busy_actors_.try_emplace(actor).second) {
        continue;
      }
      if (get_session(actor).pipelined_action_count > 0) {
        track_task(run_actor(actor));
        continue;
      }
      requests.push_back({make_client_id(actor), make_cache_ranges(actor)});
    }
    const Stream<SessionResult> results =
        home.client.open_sessions(std::move(requests), {.pipeline_depth = options_.pipeline_depth});
    for (auto batch = co_await results.read_batch(); batch && !batch->empty(); batch = co_await results.read_batch()) {
      for (const auto& [client_id, session] : *batch) {
        if (!session) record_error(session.error());
        track_task(run_actor(parse_client_id(client_id), session ? std::optional(*session) : std::nullopt));
      }
    }
  }
  --home.reopen_task_count;
  co_return {};
}

void Worker::track_task(Future<void> task) {
  ++task_count_;
  task.then([this](const Result<void>&) { --task_count_; });
}

// Fails only after the client has been closed, which happens when no task is left.
Future<void> Worker::sleep_until(Instant time) {
  return get_home(partition_index_).client.sleep_for(std::max(Duration(), time - loop_.get_time()));
}

}  // namespace tillerkv::bench
