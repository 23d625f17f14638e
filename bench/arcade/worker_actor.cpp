#include "bench/arcade/action_execution.h"
#include "bench/arcade/worker.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr Duration kPipelinePollInterval = 1ms;
constexpr int kMaxOpenAttempts = 3;

template <typename Callback>
Future<void> call_after(Future<void> future, Callback callback) {
  Result<void> result = co_await future;
  callback();
  co_return result;
}

}  // namespace

// Requires an entry in `busy_actors_`, and removes it once the actor can start another action. Completes when the last
// action that it started has ended.
Future<void> Worker::run_actor(ActorId actor, std::optional<Session> opened_session) {
  std::optional<Future<void>> last_pipelined_action;
  while (true) {
    Result<void> opened;
    if (needs_session(actor) && loop_.get_time() < drain_deadline_)
      opened = co_await replace_session(actor, std::exchange(opened_session, {}));
    const std::optional<Instant> arrival = take_arrival(actor);
    if (!arrival) break;
    const Action action = options_.has_single_actor ? draw_state_update(actor, data_set_, action_random_)
                                                    : draw_action(actor, data_set_, all_actors_, action_random_);
    if (!opened) {
      record_action(action, *arrival, std::unexpected(opened.error()));
    } else if (!options_.caches_sessions) {
      (void)co_await run_action(action, *arrival);
    } else {
      if (last_pipelined_action) track_task(std::move(*last_pipelined_action));
      const Promise<void> first_attempt;
      last_pipelined_action = run_action(action, *arrival, first_attempt);
      (void)co_await first_attempt.get_future();
    }
  }
  busy_actors_.erase(actor);
  if (last_pipelined_action) (void)co_await *last_pipelined_action;
  co_return {};
}

std::optional<Instant> Worker::take_arrival(ActorId actor) {
  std::list<Instant>& arrivals = busy_actors_.at(actor);
  if (!arrivals.empty()) {
    const Instant arrival = arrivals.front();
    arrivals.pop_front();
    return arrival;
  }
  if (!options_.has_single_actor) return std::nullopt;
  const Instant now = loop_.get_time();
  return now < arrival_end_ ? std::optional(now) : std::nullopt;
}

// Completes `first_attempt` when the action's function has returned for the first time, or the action has ended.
Future<void> Worker::run_action(Action action, Instant arrival, std::optional<Promise<void>> first_attempt) {
  const Database& client = get_home(action.actor).client;
  const auto report_attempt = [&first_attempt] {
    if (first_attempt) std::exchange(first_attempt, std::nullopt)->set_result({});
  };
  const auto execute = [&](Transaction& transaction) {
    Future<void> attempt = execute_action(transaction, action);
    if (attempt.await_ready()) report_attempt();
    if (!first_attempt) return attempt;
    return call_after(std::move(attempt), report_attempt);
  };
  if (options_.caches_sessions) ++get_session(action.actor).pipelined_action_count;
  Result<bool> is_committed = false;
  for (Duration timeout; is_committed == false && (timeout = drain_deadline_ - loop_.get_time()) > Duration();) {
    timeout = std::min(timeout, kDefaultTimeout);
    const Result<void> result =
        co_await (options_.uses_sessions ? get_session(action.actor).session->run(execute, timeout)
                                         : client.run(execute, timeout));
    if (result) {
      is_committed = true;
      continue;
    }
    record_error(result.error());
    if (result.error().code == ErrorCode::unknown_outcome) {
      is_committed = co_await resolve_outcome(client, result.error());
    } else {
      (void)co_await sleep_until(loop_.get_time() + kRetryDelay);
      if (!result.error().is_retryable) is_committed = std::unexpected(result.error());
    }
  }
  record_action(action, arrival, is_committed);
  if (options_.caches_sessions) --get_session(action.actor).pipelined_action_count;
  report_attempt();
  co_return {};
}

bool Worker::needs_session(ActorId actor) {
  return options_.uses_sessions && get_session(actor).connection_count != get_home(actor).connection_count;
}

// After a failure, the previous session stays.
Future<void> Worker::replace_session(ActorId actor, std::optional<Session> opened_session) {
  Home& home = get_home(actor);
  ActorSession& state = get_session(actor);
  // The new session would fence these actions.
  while (state.pipelined_action_count > 0) (void)co_await sleep_until(loop_.get_time() + kPipelinePollInterval);
  const bool is_reopening = state.session.has_value();
  state.connection_count = home.connection_count;
  const Result<void> opened = co_await open_session(actor, std::move(opened_session));
  if (opened && is_reopening) ++observations_.reopened_session_count;
  if (!needs_session(actor) && --home.stale_session_count == 0 && is_reopening) {
    observations_.longest_reopening =
        std::max(observations_.longest_reopening, loop_.get_time() - home.connection_time);
  }
  co_return opened;
}

// An actor that has moved to another node also reloads its rows, with or without a cache.
Future<void> Worker::open_session(ActorId actor, std::optional<Session> opened_session) {
  ActorSession& state = get_session(actor);
  const KeyRange range = make_live_range(actor);
  for (int attempt = 1;; ++attempt) {
    SessionOptions session_options{.cache_ranges = make_cache_ranges(actor), .pipeline_depth = options_.pipeline_depth};
    Result<Session> session = opened_session ? Result<Session>(*opened_session)
                                             : co_await get_home(actor).client.open_session(make_client_id(actor),
                                                                                            std::move(session_options));
    if (session) {
      if (!std::exchange(state.session, *session) || options_.caches_sessions) co_return {};
      break;
    }
    record_error(session.error());
    if (attempt < kMaxOpenAttempts && loop_.get_time() < drain_deadline_) continue;
    if (observations_.first_failure.empty()) observations_.first_failure = "open_session: " + session.error().message;
    co_return std::unexpected(session.error());
  }
  const Transaction transaction = state.session->begin({.allow_stale = true});
  if (const auto rows = co_await transaction.get_range(range.begin, range.end); !rows) record_error(rows.error());
  co_return {};
}

Future<bool> Worker::resolve_outcome(Database client, Error error) {
  ++observations_.unknown_outcome_count;
  std::uint64_t& highest_sequence = unknown_sequences_[error.client_id];
  highest_sequence = std::max(highest_sequence, error.sequence);
  while (true) {
    const Result<Outcome> outcome = co_await client.get_outcome(error.client_id, error.sequence);
    if (outcome) co_return outcome->is_committed;
    if (loop_.get_time() > drain_deadline_) {
      co_return make_error(ErrorCode::unknown_outcome, "the outcome of client ID {}, sequence {} is unresolved: {}",
                           quote_key(error.client_id), error.sequence, outcome.error().message);
    }
    (void)co_await sleep_until(loop_.get_time() + kRetryDelay);
  }
}

void Worker::record_error(const Error& error) {
  if (observations_.error_count++ == 0) observations_.first_error = error.message;
}

void Worker::record_action(const Action& action, Instant arrival, const Result<bool>& is_committed) {
  const Instant now = loop_.get_time();
  observations_.end_time = now - start_time_;
  observations_.latencies.add_latency(get_home_node(action.actor), arrival - start_time_, now - arrival);
  observations_.commits.extend_observation(get_home_node(action.actor), now - start_time_);
  if (!is_committed) {
    ++observations_.failed_count;
    if (observations_.first_failure.empty()) observations_.first_failure = is_committed.error().message;
  } else if (*is_committed) {
    observations_.commits.add_commit(get_home_node(action.actor), now - start_time_);
    observations_.increment_count += action.state_write_count;
    observations_.checksum_change += action.checksum_change;
    commit_count_.fetch_add(1, std::memory_order_relaxed);
  } else {
    ++observations_.abandoned_count;
  }
}

}  // namespace tillerkv::bench
