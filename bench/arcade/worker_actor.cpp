#include "bench/arcade/action_execution.h"
#include "bench/arcade/worker.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr int kMaxOpenAttempts = 3;

}  // namespace

// Requires an entry in `busy_actors_`, and removes it once its actions have ended.
Future<void> Worker::run_actor(ActorId actor) {
  const Database& client = get_home(actor).client;
  while (true) {
    Result<void> opened;
    if (needs_session(actor) && loop_.get_time() < drain_deadline_) opened = co_await open_session(actor);
    const auto entry = busy_actors_.find(actor);
    if (entry->second.empty()) {
      busy_actors_.erase(entry);
      co_return {};
    }
    const Instant arrival = entry->second.front();
    entry->second.pop_front();

    const Action action = draw_action(actor, data_set_, all_actors_, action_random_);
    const auto execute = [&action](Transaction& transaction) { return execute_action(transaction, action); };
    Result<bool> is_committed = opened ? Result<bool>(false) : std::unexpected(opened.error());
    for (Duration timeout; is_committed == false && (timeout = drain_deadline_ - loop_.get_time()) > Duration();) {
      timeout = std::min(timeout, kDefaultTimeout);
      const Result<void> result = co_await (options_.uses_sessions ? get_session(actor).session->run(execute, timeout)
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
  }
}

bool Worker::needs_session(ActorId actor) {
  return options_.uses_sessions && get_session(actor).connection_count != get_home(actor).connection_count;
}

// An actor that has moved to another node also reloads its state. After a failure, the previous session stays.
Future<void> Worker::open_session(ActorId actor) {
  Home& home = get_home(actor);
  ActorSession& state = get_session(actor);
  state.connection_count = home.connection_count;
  for (int attempt = 1;; ++attempt) {
    Result<Session> session = co_await home.client.open_session(make_key("actor-", actor));
    if (session) {
      if (!std::exchange(state.session, *session)) co_return {};
      break;
    }
    record_error(session.error());
    if (attempt < kMaxOpenAttempts && loop_.get_time() < drain_deadline_) continue;
    if (observations_.first_failure.empty()) observations_.first_failure = "open_session: " + session.error().message;
    co_return std::unexpected(session.error());
  }
  ++observations_.reopened_session_count;
  const KeyRange range = make_live_range(actor);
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
    commit_count_.fetch_add(1, std::memory_order_relaxed);
  } else {
    ++observations_.abandoned_count;
  }
}

}  // namespace tillerkv::bench
