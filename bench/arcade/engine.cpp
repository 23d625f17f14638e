#include "bench/arcade/engine.h"

#include "bench/arcade/action_execution.h"
#include "bench/arcade/progress.h"
#include "client/client_factory.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

// Arrivals within this interval share one wake-up. The delay counts as latency.
constexpr Duration kMinArrivalInterval = 100us;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kRetryDelay = 10ms;
constexpr Timeout kClaimTimeout = 10min;  // Of all the claims of one share.

}  // namespace

Engine::Engine(EventLoop& loop, EventLoop& renewal_loop, const BenchOptions& options,
               const std::vector<double>& actor_probabilities, const ActorDistribution& all_actors, std::uint64_t seed)
    : loop_(loop),
      renewal_loop_(renewal_loop),
      options_(options),
      actor_probabilities_(actor_probabilities),
      all_actors_(all_actors),
      name_prefix_(fmt::format("bench/{}/", options.get_run_name())),
      random_(Random(seed).draw_bits() + options.part_index) {}

Future<void> Engine::prepare() {
  Result<Database> client =
      create_database(loop_, options_.join_addresses(options_.part_index, options_.part_index), {}, &renewal_loop_);
  if (!client) co_return std::unexpected(client.error());
  client_ = *client;
  if (Result<void> opened = co_await open_lease(); !opened) co_return opened;
  std::vector<ActorId> actors;
  for (ActorId actor = options_.part_index; actor < options_.actor_count; actor += options_.part_count) {
    actors.push_back(actor);
  }
  // A rehash during a takeover would stop all actors for several milliseconds.
  actors_.reserve(2 * actors.size());
  const Result<std::int64_t> count = co_await claim_actors(actors, get_own_node());
  if (!count) co_return std::unexpected(count.error());
  if (*count == std::ssize(actors)) co_return {};
  co_return make_error(ErrorCode::session_owned, "another run owns {} actors of this part",
                       std::ssize(actors) - *count);
}

Future<void> Engine::open_lease() {
  const LeaseOptions options{.ttl = convert_seconds(options_.lease_ttl_seconds),
                             .value = encode_integer(static_cast<std::int64_t>(get_own_node()))};
  const Result<OwnerLease> lease =
      co_await client_->open_lease(fmt::format("{}{}", name_prefix_, options_.part_index), options);
  if (!lease) co_return std::unexpected(lease.error());
  lease_ = *lease;
  co_return {};
}

Future<std::int64_t> Engine::claim_actors(std::vector<ActorId> actors, std::size_t node) {
  std::vector<SessionRequest> requests;
  for (const ActorId actor : actors) {
    actors_[actor].node = node;
    KeyRange range = make_live_range(actor);
    requests.push_back({make_client_id(actor), {{std::move(range.begin), std::move(range.end)}}});
  }
  const Stream<SessionResult> results = client_->open_sessions(
      std::move(requests), {.pipeline_depth = options_.pipeline_depth, .timeout = kClaimTimeout, .lease = lease_});
  std::int64_t opened_count = 0;
  std::optional<Error> error;
  while (true) {
    Result<std::vector<SessionResult>> batch = co_await results.read_batch();
    if (!batch) co_return std::unexpected(batch.error());
    if (batch->empty()) break;
    for (SessionResult& result : *batch) {
      const ActorId actor = parse_client_id(result.client_id);
      if (!result.session) {
        if (result.session.error().code != ErrorCode::session_owned) error = result.session.error();
        actors_.erase(actor);
        continue;
      }
      ++opened_count;
      actors_.at(actor).session = std::move(*result.session);
      for (const Instant arrival : std::exchange(actors_.at(actor).waiting_arrivals, {}))
        track_task(run_action(actor, arrival));
    }
  }
  if (error) co_return std::unexpected(*error);
  co_return opened_count;
}

Future<Observations> Engine::run_traffic(Instant start_time) {
  start_time_ = start_time;
  arrival_end_ = start_time + convert_seconds(options_.duration_seconds);
  observations_.commits.extend_observation(get_own_node(), arrival_end_ - start_time);
  (void)co_await client_->sleep_for(start_time - loop_.get_time());
  const ClientStatistics initial = client_->get_statistics();
  std::vector<ActorId> actors;
  for (const auto& [actor, state] : actors_) actors.push_back(actor);
  std::ranges::sort(actors);
  track_task(generate_arrivals(std::move(actors), start_time));
  track_task(publish_progress());
  const Stream<LeaseRecord> changes = client_->watch_leases();
  track_task(follow_leases(changes));
  (void)co_await client_->sleep_for(arrival_end_ - loop_.get_time());
  changes.close();
  while (task_count_ > 0) (void)co_await client_->sleep_for(kPollInterval);
  (void)co_await lease_->close();

  observations_.add_statistics(client_->get_statistics(), initial);
  observations_.commit_count = get_commit_count();
  co_return std::move(observations_);
}

Future<void> Engine::follow_leases(Stream<LeaseRecord> changes) {
  while (true) {
    const Result<std::vector<LeaseRecord>> batch = co_await changes.read_batch();
    if (!batch) co_return std::unexpected(batch.error());
    if (batch->empty() || loop_.get_time() >= arrival_end_) co_return {};
    // The end of its own lease is the next change.
    const Result<void> result = co_await take_over_ended_leases();
    if (!result && result.error().code != ErrorCode::lease_ended) co_return result;
  }
}

Future<void> Engine::take_over_ended_leases() {
  Result<std::vector<LeaseRecord>> leases = co_await client_->list_leases();
  if (!leases) co_return std::unexpected(leases.error());
  std::erase_if(*leases, [this](const LeaseRecord& lease) { return !lease.name.starts_with(name_prefix_); });
  const auto ended = std::ranges::stable_partition(*leases, &LeaseRecord::is_live);
  const auto own = std::ranges::find(leases->begin(), ended.begin(), lease_->get_id(), &LeaseRecord::id);
  if (own == ended.begin()) {
    ++observations_.lost_lease_count;
    actors_.clear();
    co_return co_await open_lease();
  }
  const ListSessionsOptions share{.part_index = static_cast<std::uint32_t>(own - leases->begin()),
                                  .part_count = static_cast<std::uint32_t>(ended.begin() - leases->begin())};
  std::vector<Future<void>> takeovers;
  for (const LeaseRecord& lease : ended) takeovers.push_back(take_over_share(lease, share));
  Result<void> result;
  for (Future<void>& takeover : takeovers) {
    if (Result<void> finished = co_await takeover; !finished) result = std::move(finished);
  }
  co_return result;
}

Future<void> Engine::take_over_share(LeaseRecord ended, ListSessionsOptions share) {
  const Instant begin = loop_.get_time();
  // The first read of a transaction would wait for the node's backlog of commits.
  const Result<Snapshot> snapshot = co_await client_->snapshot({.allow_stale = true});
  if (!snapshot) co_return std::unexpected(snapshot.error());
  Future<Progress> progress_read = read_progress(*snapshot, ended.id);
  const Result<std::vector<std::string>> client_ids = co_await client_->list_sessions(ended.id, share);
  const Result<Progress> progress = co_await progress_read;
  if (!client_ids || !progress) co_return std::unexpected(client_ids ? progress.error() : client_ids.error());
  const Instant progress_time = start_time_ + progress->time;
  // That engine has finished its run. Its clock may be ahead of this one.
  if (client_ids->empty() || progress_time >= arrival_end_) co_return {};
  std::vector<ActorId> actors;
  std::ranges::transform(*client_ids, std::back_inserter(actors), parse_client_id);
  Future<std::int64_t> claims = claim_actors(actors, decode_integer(ended.value));
  track_task(generate_arrivals(std::move(actors), progress_time));
  const Result<std::int64_t> count = co_await claims;
  if (!count) co_return std::unexpected(count.error());
  observations_.takeovers.push_back({begin - start_time_, loop_.get_time() - start_time_, *count});
  co_return {};
}

Future<void> Engine::publish_progress() {
  while (true) {
    const Instant now = loop_.get_time();
    (void)co_await write_progress(*client_, lease_->get_id(), {now - start_time_, std::nullopt});
    if (now >= arrival_end_) co_return {};
    (void)co_await client_->sleep_for(now + kProgressInterval - loop_.get_time());
  }
}

Future<void> Engine::generate_arrivals(std::vector<ActorId> actors, Instant begin) {
  std::vector<double> probabilities;
  probabilities.reserve(actors.size());
  for (const ActorId actor : actors) probabilities.push_back(actor_probabilities_.at(actor));
  const ActorDistribution distribution(probabilities);
  const double mean_seconds = 1 / (options_.rate * distribution.get_traffic_share());
  const auto draw_interval = [&] {
    return convert_seconds(std::min(random_.draw_exponential(mean_seconds), options_.duration_seconds));
  };
  const std::uint64_t lease_id = lease_->get_id();
  for (Instant arrival = begin + draw_interval(); arrival < arrival_end_; arrival += draw_interval()) {
    if (const Duration delay = arrival - loop_.get_time(); delay > Duration::zero()) {
      (void)co_await client_->sleep_for(std::max(delay, kMinArrivalInterval));
      // If this process was paused and has lost its lease, other engines have run the arrivals since then.
      if (loop_.get_time() - arrival > convert_seconds(options_.lease_ttl_seconds)) {
        const Result<std::vector<LeaseRecord>> leases = co_await client_->list_leases();
        const auto is_own = [&](const LeaseRecord& lease) { return lease.id == lease_id && lease.is_live; };
        if (leases && std::ranges::none_of(*leases, is_own)) break;
      }
    }
    if (lease_->get_id() != lease_id) break;
    const auto actor = actors_.find(actors[distribution.draw_actor(random_)]);
    // Another engine has the actor, and generates its arrivals.
    if (actor == actors_.end()) continue;
    actor->second.session ? track_task(run_action(actor->first, arrival))
                          : actor->second.waiting_arrivals.push_back(arrival);
  }
  co_return {};
}

Future<void> Engine::run_action(ActorId actor, Instant arrival) {
  const Session session = *actors_.at(actor).session;
  const std::size_t node = actors_.at(actor).node;
  Action action = draw_action(actor, options_.get_data_set(), all_actors_, random_);
  const auto execute = [&action](Transaction& transaction) { return execute_action(transaction, action); };
  const Instant deadline = arrival_end_ + convert_seconds(options_.drain_timeout_seconds);
  while (loop_.get_time() < deadline) {
    const Result<void> result = co_await session.run(execute, deadline - loop_.get_time());
    if (result) {
      observations_.add_commit(action, get_own_node(), node, arrival - start_time_, loop_.get_time() - start_time_);
      commit_count_.fetch_add(1, std::memory_order_relaxed);
      co_return {};
    }
    // The actor's next engine runs the arrivals since the fault.
    if (result.error().code == ErrorCode::session_fenced) co_return {};
    if (observations_.error_count++ == 0) observations_.first_error = result.error().message;
    if (!result.error().is_retryable) {
      ++observations_.failed_count;
      co_return result;
    }
    (void)co_await client_->sleep_for(kRetryDelay);
  }
  ++observations_.abandoned_count;
  observations_.latencies.add_latency(node, arrival - start_time_, loop_.get_time() - arrival);
  co_return {};
}

void Engine::track_task(Future<void> task) {
  ++task_count_;
  task.then([this](const Result<void>& result) {
    --task_count_;
    if (!result && observations_.first_failure.empty()) observations_.first_failure = result.error().message;
  });
}

}  // namespace tillerkv::bench
