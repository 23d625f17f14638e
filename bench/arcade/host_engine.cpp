#include "bench/arcade/host_engine.h"

#include "bench/arcade/action_execution.h"
#include "bench/arcade/progress.h"
#include "client/client_factory.h"
#include "client/host/host_state.h"

namespace tillerkv::bench {
namespace {

constexpr std::string_view kActorSet = "bench";
// Arrivals within this interval share one wake-up. The delay counts as latency.
constexpr Duration kMinArrivalInterval = 100us;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kRetryDelay = 10ms;
constexpr Duration kWarmUpDuration = 1min;
constexpr Duration kCloseTimeout = 5s;
// A replay lets the loop send and receive after this many draws.
constexpr int kDrawsPerStep = 4096;

std::string make_actor_id(ActorId actor) {
  std::string actor_id;
  append_hex(actor_id, actor);
  return actor_id;
}

// They cover make_live_range.
std::vector<std::string> make_cache_prefixes(const DataSet& data_set) {
  if (data_set.archive_rows_per_actor == 0) return {"actor/{}/"};
  return {"actor/{}/item/", "actor/{}/state/", "actor/{}/wallet"};
}

}  // namespace

HostEngine::HostEngine(EventLoop& loop, EventLoop& renewal_loop, const BenchOptions& options, std::uint64_t seed)
    : loop_(loop),
      renewal_loop_(renewal_loop),
      options_(options),
      all_actors_(options.actor_count, options.zipf_exponent),
      random_(Random(seed).draw_bits() + options.part_index),
      groups_(client::get_group_count()) {}

Future<void> HostEngine::prepare() {
  opening_time_ = loop_.get_time();
  Result<Database> client =
      create_database(loop_, options_.join_addresses(options_.part_index, options_.part_index), {}, &renewal_loop_);
  if (!client) co_return std::unexpected(client.error());
  client_ = *client;
  if (Result<void> opened = co_await open_host(); !opened) co_return opened;
  observations_.hosts.open_duration = loop_.get_time() - opening_time_;
  while (!observations_.hosts.coverage_duration && loop_.get_time() - opening_time_ < kDefaultTimeout) {
    (void)co_await client_->sleep_for(kPollInterval);
  }
  co_return {};
}

Future<void> HostEngine::open_host() {
  const Result<ActorHost> host =
      co_await client_->open_actor_host(kActorSet, {.name = fmt::format("engine-{}", options_.part_index),
                                                    .ttl = convert_seconds(options_.lease_ttl_seconds),
                                                    .cache_prefixes = make_cache_prefixes(options_.get_data_set()),
                                                    .pipeline_depth = options_.pipeline_depth});
  if (!host) co_return std::unexpected(host.error());
  if (host_) earlier_statistics_ = get_host_statistics();
  host_ = *host;
  client::ActorDirectory& directory = client::HostState::get_state(*host_).get_directory();
  directory.add_observer(
      [this, &directory, lease_id = host->get_lease().id, change_count = std::uint64_t{0}]() mutable {
        if (host_->get_lease().id != lease_id) return false;
        if (directory.is_complete() &&
            std::exchange(change_count, directory.get_change_count()) != directory.get_change_count())
          update_groups();
        return true;
      });
  directory.schedule_notification();
  co_return {};
}

Future<void> HostEngine::rejoin_after_end() {
  for (; loop_.get_time() < arrival_end_; (void)co_await client_->sleep_for(kProgressInterval)) {
    if (!client::HostState::get_state(*host_).has_ended()) continue;
    ++observations_.lost_lease_count;
    for (Group& group : groups_) group.is_served = false;
    (void)co_await host_->close(kCloseTimeout);
    if (Result<void> opened = co_await open_host(); !opened) co_return opened;
  }
  co_return {};
}

void HostEngine::update_groups() {
  const client::HostState& host = client::HostState::get_state(*host_);
  client::ActorDirectory& directory = host.get_directory();
  const std::uint64_t lease_id = host_->get_lease().id;
  const std::vector<std::uint64_t>& assignment = directory.get_assignment();
  PreviousOwners previous_owners;
  bool are_all_owned = true;
  bool is_balanced = !assignment.empty() && directory.get_live_hosts().size() == options_.part_count;
  for (std::uint32_t index = 0; index < groups_.size(); ++index) {
    Group& group = groups_[index];
    const std::uint64_t owner_id = directory.get_owner_id(index);
    const bool is_assigned = !assignment.empty() && assignment[index] == lease_id;
    are_all_owned = are_all_owned && (observations_.hosts.coverage_duration || directory.find_owner(index) != nullptr);
    is_balanced = is_balanced && assignment[index] == owner_id;
    const bool is_served =
        !host.has_ended() && (owner_id == lease_id || (is_assigned && directory.find_owner(index) == nullptr));
    if (!std::exchange(group.is_served, is_served) && is_served) {
      group.node = get_own_node();
      previous_owners[index] = owner_id == lease_id ? group.owner_id : owner_id;
    }
    group.owner_id = owner_id;
  }
  HostObservations& observed = observations_.hosts;
  if (are_all_owned && !observed.coverage_duration) observed.coverage_duration = loop_.get_time() - opening_time_;
  if (is_balanced && !observed.balance_duration) observed.balance_duration = loop_.get_time() - opening_time_;
  if (!previous_owners.empty() && loop_.get_time() >= start_time_ && loop_.get_time() < arrival_end_) {
    track_task(replay_arrivals(std::move(previous_owners)));
  }
}

Future<void> HostEngine::replay_arrivals(PreviousOwners owners) {
  const Instant begin = loop_.get_time();
  const Instant end = std::min(next_arrival_, arrival_end_);
  const std::map<std::uint64_t, LeaseRecord> live_hosts =
      client::HostState::get_state(*host_).get_directory().get_live_hosts();
  // The first read of a transaction would wait for the node's backlog of commits.
  const Result<Snapshot> snapshot = co_await client_->snapshot({.allow_stale = true});
  if (!snapshot) co_return std::unexpected(snapshot.error());
  std::map<std::uint64_t, Future<Progress>> reads;
  for (const auto& [group, lease_id] : owners) {
    if (!reads.contains(lease_id)) reads.emplace(lease_id, read_progress(*snapshot, lease_id));
  }
  std::map<std::uint64_t, Progress> failed_engines;
  for (auto& [lease_id, read] : reads) {
    const Result<Progress> progress = co_await read;
    if (!progress) co_return std::unexpected(progress.error());
    // Another host may take a group from a failed one before its lease has ended.
    const bool is_silent = start_time_ + progress->time + 4 * kProgressInterval < begin;
    if (progress->node && (is_silent || !live_hosts.contains(lease_id))) failed_engines.emplace(lease_id, *progress);
  }
  std::vector<Instant> replay_times(groups_.size(), Instant::max());
  Takeover takeover{.begin = begin - start_time_, .end = {}, .actor_count = 0};
  for (const auto& [group, lease_id] : owners) {
    const auto engine = failed_engines.find(lease_id);
    if (engine == failed_engines.end()) continue;
    replay_times[group] = start_time_ + engine->second.time;
    groups_[group].node = *engine->second.node;
    ++takeover.group_count;
  }
  if (takeover.group_count == 0) co_return {};

  std::vector<Future<void>> actions;
  int draw_count = 0;
  for (Instant arrival = std::ranges::min(replay_times); (arrival += draw_interval()) < end;) {
    const ActorId actor = all_actors_.draw_actor(random_);
    const client::GroupIndex group = client::compute_group(make_actor_id(actor));
    if (arrival >= replay_times[group]) actions.push_back(run_action(actor, groups_[group].node, arrival));
    if (++draw_count % kDrawsPerStep == 0) (void)co_await client_->sleep_for({});
  }
  Result<void> result;
  for (Future<void>& action : actions) {
    if (Result<void> ended = co_await action; !ended) result = std::move(ended);
  }
  takeover.end = loop_.get_time() - start_time_;
  observations_.takeovers.push_back(takeover);
  co_return result;
}

Future<Observations> HostEngine::run_traffic(Instant start_time) {
  start_time_ = next_arrival_ = start_time;
  arrival_end_ = start_time + convert_seconds(options_.duration_seconds);
  observations_.commits.extend_observation(get_own_node(), arrival_end_ - start_time);
  (void)co_await client_->sleep_for(start_time - loop_.get_time());
  const ClientStatistics initial = client_->get_statistics();
  track_task(generate_arrivals());
  track_task(publish_progress());
  track_task(rejoin_after_end());
  (void)co_await client_->sleep_for(std::min(start_time + kWarmUpDuration, arrival_end_) - loop_.get_time());
  if (arrival_end_ > start_time + kWarmUpDuration) observations_.hosts.after_first_minute = get_host_statistics();
  (void)co_await client_->sleep_for(arrival_end_ - loop_.get_time());
  while (task_count_ > 0) (void)co_await client_->sleep_for(kPollInterval);

  observations_.hosts.at_end = get_host_statistics();
  observations_.add_statistics(client_->get_statistics(), initial);
  observations_.commit_count = get_commit_count();
  // A drain would move the groups to engines that are ending too.
  (void)co_await client_->revoke_lease(host_->get_lease().id);
  co_return observations_;
}

ActorHostStatistics HostEngine::get_host_statistics() const {
  ActorHostStatistics statistics = host_->get_statistics();
  statistics.call_count += earlier_statistics_.call_count;
  statistics.cached_call_count += earlier_statistics_.cached_call_count;
  return statistics;
}

Future<void> HostEngine::publish_progress() {
  while (true) {
    const Instant now = loop_.get_time();
    (void)co_await write_progress(
        *client_, host_->get_lease().id,
        {now - start_time_, now < arrival_end_ ? std::optional(get_own_node()) : std::nullopt});
    if (now >= arrival_end_) co_return {};
    (void)co_await client_->sleep_for(now + kProgressInterval - loop_.get_time());
  }
}

Duration HostEngine::draw_interval() {
  return convert_seconds(std::min(random_.draw_exponential(1 / options_.rate), options_.duration_seconds));
}

Future<void> HostEngine::generate_arrivals() {
  for (Instant now = start_time_; (next_arrival_ += draw_interval()) < arrival_end_;) {
    const ActorId actor = all_actors_.draw_actor(random_);
    const Group& group = groups_[client::compute_group(make_actor_id(actor))];
    // The next arrivals are drawn ahead of their time, so that this engine wakes only for its own. A group that it
    // gains meanwhile gets them from its replay.
    if (!group.is_served && next_arrival_ < now + kPollInterval) continue;
    if (next_arrival_ > now) {
      (void)co_await client_->sleep_for(std::max(next_arrival_ - loop_.get_time(), kMinArrivalInterval));
      now = loop_.get_time();
    }
    if (group.is_served) track_task(run_action(actor, group.node, next_arrival_));
  }
  co_return {};
}

Future<void> HostEngine::run_action(ActorId actor, std::uint32_t node, Instant arrival) {
  if (arrival > loop_.get_time()) (void)co_await client_->sleep_for(arrival - loop_.get_time());
  const ActorHost host = *host_;
  const std::string actor_id = make_actor_id(actor);
  Action action = draw_action(actor, options_.get_data_set(), all_actors_, random_);
  const auto execute = [&action](Transaction& transaction) { return execute_action(transaction, action); };
  const Instant deadline = arrival_end_ + convert_seconds(options_.drain_timeout_seconds);
  for (Instant now = loop_.get_time(); now < deadline; now = loop_.get_time()) {
    const Result<void> result = co_await host.run(actor_id, execute, {.timeout = deadline - now});
    if (result) {
      observations_.add_commit(action, get_own_node(), node, arrival - start_time_, loop_.get_time() - start_time_);
      commit_count_.fetch_add(1, std::memory_order_relaxed);
      if (options_.churn_rate > 0 && random_.draw_fraction() * options_.rate < options_.churn_rate) {
        ++observations_.hosts.deactivation_count;
        co_return host.deactivate(actor_id);
      }
      co_return {};
    }
    if (result.error().code == ErrorCode::not_owner || result.error().code == ErrorCode::closed) {
      // After the end of the host, other engines have run this arrival.
      observations_.hosts.not_owner_count += !client::HostState::get_state(host).has_ended();
      co_return {};
    }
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

void HostEngine::track_task(Future<void> task) {
  ++task_count_;
  task.then([this](const Result<void>& result) {
    --task_count_;
    if (!result && observations_.first_failure.empty()) observations_.first_failure = result.error().message;
  });
}

}  // namespace tillerkv::bench
