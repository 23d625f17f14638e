#include "checker/workload/actions.h"

#include <functional>

#include "checker/workload/actor.h"
#include "checker/workload/engines.h"
#include "checker/workload/hosts.h"
#include "checker/workload/queues.h"

namespace tillerkv::checker {
namespace {

constexpr std::uint64_t kSequencesPerClientId = 32;

}  // namespace

Future<void> Actions::run_engine_group() { return run_engines(recorder_, game_, options_, create_client_id()); }

Future<void> Actions::run_actor_set() { return run_hosts(recorder_, game_, options_, create_client_id()); }

Future<void> Actions::execute_random_action() {
  if (options_.engine_percent != 0 && recorder_.draw_below(100) < options_.engine_percent) return run_engine_group();
  if (recorder_.draw_below(100) < options_.actor_percent)
    return run_actor(recorder_, game_, options_, create_client_id());
  if (options_.watch_percent != 0 && recorder_.draw_below(100) < options_.watch_percent) return watch_counter();
  if (options_.deletion_percent != 0 && recorder_.draw_below(100) < options_.deletion_percent) return delete_client();
  if (options_.queue_percent != 0 && recorder_.draw_below(100) < options_.queue_percent)
    return run_queue(recorder_, options_);
  const std::uint64_t percentile = recorder_.draw_below(100);
  if (percentile < 3) return use_sessions();
  if (percentile < 5) return mix_session_calls();
  if (percentile < 8) return read_strict_snapshot();
  if (percentile < 20) return commit_duplicates();
  return execute_transaction(recorder_.draw_source());
}

Future<void> Actions::execute_transaction(const Source& source) {
  const auto execute_body = [&](const char* label, auto body) {
    return recorder_.draw_one_in(2) ? recorder_.run_transaction(source, label, std::bind_front(body, &game_))
                                    : recorder_.commit_transaction(source, label, std::bind_front(body, &game_));
  };
  const std::uint64_t percentile = recorder_.draw_below(100);
  if (percentile < 1)
    return recorder_.commit_transaction(source, "hold_open", std::bind_front(&Game::hold_open, &game_));
  if (percentile < 10) return execute_body("read_only", &Game::read_players);
  if (percentile < 14) return execute_body("control_conflicts", &Game::control_conflicts);
  if (percentile < 25) return execute_body("mix", &Game::mix_operations);
  if (percentile < 40) return execute_body("toggle_seat", &Game::toggle_seat);
  if (percentile < 55) return execute_body("increment", &Game::increment_counter);
  if (percentile < 75) return execute_body("write_blindly", &Game::write_blindly);
  return execute_body("trade", &Game::trade_item);
}

Future<void> Actions::read_strict_snapshot() {
  // The closure outlives its coroutine, because read_snapshot owns it.
  return recorder_.read_snapshot(recorder_.draw_source(), "snapshot", {},
                                 [this](RecordedReader& reader) -> Future<void> {
                                   if (recorder_.draw_one_in(16))
                                     co_await recorder_.sleep_up_to(options_.max_open_duration);
                                   co_return co_await game_.read_players(reader);
                                 });
}

Future<void> Actions::read_leaderless_snapshot() {
  const Source source = recorder_.draw_source();
  const std::optional<Version> version =
      recorder_.draw_one_in(2) ? recorder_.draw_recent_version(source) : std::nullopt;
  return recorder_.read_snapshot(source, version ? "at_version" : "allow_stale",
                                 {.version = version, .allow_stale = !version},
                                 std::bind_front(&Game::read_players, &game_));
}

Future<void> Actions::watch_counter() {
  const std::string key = game_.draw_call_counter();
  // The closure outlives its coroutine, because watch_key owns it.
  return recorder_.watch_key(key, [this, key]() -> Future<Outcome> {
    const CommitId id{create_client_id(), 1};
    const TransactionBody body = [&key](RecordedTransaction& transaction) -> Future<void> {
      transaction.add(key, 1);
      co_return {};
    };
    const Result<Outcome> outcome = co_await recorder_.commit_copy(recorder_.draw_source(), id, "wake_watch", body);
    if (outcome == Outcome::unknown) co_await recorder_.resolve_outcome(id);
    co_return outcome;
  });
}

std::string Actions::create_client_id() {
  return fmt::format("{}{}/{}", options_.key_prefix, options_.name, ++client_id_count_);
}

CommitId Actions::take_commit_id() {
  if (idle_ids_.empty()) return {create_client_id(), 1};
  std::swap(idle_ids_[recorder_.draw_below(idle_ids_.size())], idle_ids_.back());
  CommitId id = std::move(idle_ids_.back());
  idle_ids_.pop_back();
  ++id.sequence;
  return id;
}

Future<void> Actions::commit_duplicates() {
  const CommitId id = take_commit_id();
  const TransactionBody body = game_.create_repeatable_body();
  std::vector<Future<Outcome>> calls;
  const std::uint64_t copy_count = 1 + recorder_.draw_below(3);
  const std::uint64_t query_index = recorder_.draw_below(4 * copy_count);
  for (std::uint64_t index = 0; index < copy_count; ++index) {
    if (index == query_index) calls.push_back(recorder_.query_outcome(id, recorder_.draw_commit_timeout()));
    calls.push_back(recorder_.commit_copy(recorder_.draw_source(), id, "duplicate", body));
    if (recorder_.draw_one_in(4)) co_await recorder_.sleep_up_to(options_.max_short_timeout);
  }
  bool is_decided = false;
  for (Future<Outcome>& call : calls) {
    const Result<Outcome> outcome = co_await call;
    is_decided |= outcome == Outcome::succeeded || outcome == Outcome::rejected;
  }
  if (!is_decided) co_await recorder_.resolve_outcome(id);
  if (recorder_.is_expired()) co_return {};

  // The outcome must not change: not later, not for other mutations, and not after it is discarded.
  if (recorder_.draw_one_in(32)) co_await recorder_.sleep_up_to(options_.max_open_duration);
  if (recorder_.draw_one_in(4)) co_await recorder_.commit_copy(recorder_.draw_source(), id, "resend", body);
  if (recorder_.draw_one_in(8))
    co_await recorder_.commit_copy(recorder_.draw_source(), id, "reuse", game_.create_repeatable_body());
  if (recorder_.draw_one_in(4)) {
    co_await recorder_.query_outcome({id.client_id, 1 + recorder_.draw_below(id.sequence)}, options_.timeout);
  }
  if (recorder_.draw_one_in(8)) {
    co_await recorder_.acknowledge_outcomes(id);
    co_await recorder_.commit_copy(recorder_.draw_source(), id, "resend_late", body);
  }
  if (id.sequence < kSequencesPerClientId) idle_ids_.push_back(id);
  co_return {};
}

Future<void> Actions::use_sessions() {
  const std::string client_id =
      fmt::format("{}session/{}", options_.key_prefix, recorder_.draw_below(options_.player_count));
  AWAIT_OR_RETURN(session, recorder_.open_session(client_id));
  co_await execute_transaction(session);
  std::vector<Future<void>> calls;
  for (std::uint64_t count = recorder_.draw_below(4); count > 0; --count) calls.push_back(execute_transaction(session));
  if (recorder_.draw_one_in(2)) {
    if (const Result<Source> successor = co_await recorder_.open_session(client_id)) {
      calls.push_back(execute_transaction(*successor));
    }
    calls.push_back(recorder_.commit_transaction(session, "fenced", std::bind_front(&Game::write_blindly, &game_)));
  }
  for (Future<void>& call : calls) co_await call;
  co_return {};
}

// All commits have the same writes, so that only their identities tell them apart.
Future<void> Actions::mix_session_calls() {
  const std::string client_id = create_client_id();
  const TransactionBody body = game_.create_repeatable_body();
  AWAIT_OR_RETURN(source, recorder_.open_session(client_id));
  std::uint64_t caller_sequence = 0;
  for (std::uint64_t count = 2 + recorder_.draw_below(5); count > 0 && !recorder_.is_expired(); --count) {
    const std::uint64_t last_sequence = source.session->get_last_committed_sequence();
    const std::uint64_t choice = recorder_.draw_below(6);
    if (choice == 0) {
      const CommitId id{client_id, ++caller_sequence};
      if (co_await recorder_.commit_copy(source, id, "owned", body) == Outcome::unknown)
        co_await recorder_.resolve_outcome(id);
    } else if (choice == 1) {
      co_await commit_next_sequence(source, body);
    } else if (choice == 2 && last_sequence != 0) {
      co_await recorder_.query_outcome({client_id, last_sequence}, options_.timeout);
    } else if (choice == 3) {
      co_await replace_session(source, {client_id, ++caller_sequence}, body);
    } else {
      co_await commit_without_waiting(source, body);
    }
  }
  if (recorder_.draw_one_in(2)) std::ignore = co_await source.session->close(options_.timeout);
  co_return {};
}

Future<void> Actions::delete_client() {
  const CommitId id{create_client_id(), 1};
  const TransactionBody body = game_.create_repeatable_body();
  if (co_await recorder_.commit_copy(recorder_.draw_source(), id, "owned", body) == Outcome::unknown)
    co_await recorder_.resolve_outcome(id);
  std::uint64_t generation = 0;
  for (std::uint64_t count = 2 + recorder_.draw_below(2); count > 0; --count) {
    AWAIT_OR_RETURN(source, recorder_.open_session(id.client_id));
    const bool precedes_deletion = generation == 0;
    if (std::exchange(generation, source.session->get_generation()) >= source.session->get_generation()) {
      recorder_.report_violation(format_error(ErrorCode::corruption, "client {} reuses generation {} after a deletion",
                                              id.client_id, generation));
    }
    // If the first copy was never sent, this one decides the outcome, which the deletion discards.
    if (co_await recorder_.commit_copy(source, id, "resend", body) == Outcome::unknown && precedes_deletion)
      co_await recorder_.resolve_outcome(id);
    co_await commit_without_waiting(source, body);
    while (!recorder_.is_expired() && co_await recorder_.delete_client(id.client_id) != Outcome::succeeded) {
      co_await recorder_.sleep_up_to(options_.max_short_timeout);
    }
    if (recorder_.draw_one_in(2)) co_await recorder_.sleep_up_to(options_.max_open_duration);
    if (recorder_.draw_one_in(4)) co_await recorder_.wait_until_fenced(source);
    co_await commit_without_waiting(source, body);
    co_await recorder_.commit_copy(recorder_.draw_source(), id, "resend", body);
  }
  co_return {};
}

Future<void> Actions::commit_next_sequence(Source source, TransactionBody body) {
  const Session& session = *source.session;
  const std::uint64_t previous_sequence = session.get_last_committed_sequence();
  AWAIT_OR_RETURN(unknown_id, recorder_.commit_once(source, "automatic", body, options_.timeout));
  if (unknown_id) co_return co_await recorder_.resolve_outcome(*unknown_id);
  const std::uint64_t sequence = session.get_last_committed_sequence();
  if (sequence == previous_sequence) co_return {};
  co_return co_await recorder_.commit_colliding(source, {session.get_client_id(), sequence + 1}, "derived", body);
}

Future<void> Actions::commit_without_waiting(Source source, TransactionBody body) {
  std::vector<Future<std::optional<CommitId>>> calls;
  // Sometimes more than a client row holds.
  for (std::uint64_t count = 1 + recorder_.draw_below(recorder_.draw_one_in(16) ? 24 : 4); count > 0; --count) {
    calls.push_back(recorder_.commit_once(source, "unawaited", body, recorder_.draw_commit_timeout()));
  }
  for (Future<std::optional<CommitId>>& call : calls) {
    AWAIT_OR_RETURN(unknown_id, call);
    if (!unknown_id) continue;
    if (recorder_.draw_one_in(2)) co_await recorder_.commit_copy(recorder_.draw_source(), *unknown_id, "resend", body);
    co_await recorder_.resolve_outcome(*unknown_id);
  }
  co_return {};
}

Future<void> Actions::replace_session(Source& source, CommitId id, TransactionBody body) {
  Future<void> old_commits = commit_without_waiting(source, body);
  if (Result<Source> successor = co_await recorder_.open_session(id.client_id)) {
    const Source fenced = std::exchange(source, std::move(*successor));
    co_await commit_without_waiting(source, body);
    if (co_await recorder_.commit_copy(source, id, "owned", body) == Outcome::unknown)
      co_await recorder_.resolve_outcome(id);
    co_await recorder_.commit_colliding(fenced, id, "fenced", body);
    co_await commit_without_waiting(fenced, body);
  }
  co_return co_await old_commits;
}

}  // namespace tillerkv::checker
