#include "checker/workload/recorder.h"

namespace tillerkv::checker {
namespace {

constexpr std::size_t kRecentVersionCount = 64;
constexpr Duration kMaxResolutionDelay = 20ms;
constexpr Duration kWatchTimeout = std::chrono::days(365);

// A commit error other than these says that the commit has not taken effect and never will.
Outcome classify_commit_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::unknown_outcome:
      return Outcome::unknown;
    case ErrorCode::sequence_reused:
      return Outcome::reused;
    case ErrorCode::outcome_discarded:
      return Outcome::discarded;
    default:
      return Outcome::rejected;
  }
}

bool is_explained_by_faults(ErrorCode code) {
  return code < ErrorCode::invalid_argument || code == ErrorCode::closed || code == ErrorCode::application_error ||
         code == ErrorCode::cancelled;
}

Transaction begin_transaction(const Database& database, const Source& source, const BeginOptions& options) {
  return source.session ? source.session->begin(options) : database.begin(options);
}

// Returns the position in the serial order that `run` reports for its last attempt, or 0.
Version get_serial_version(const RecordedTransaction& attempt) {
  return attempt.get_transaction().get_commit_result().value_or(Version{0}).value_or(0);
}

}  // namespace

Recorder::Recorder(EventLoop& loop, std::vector<Database> databases, const WorkloadOptions& options, History& history)
    : loop_(loop),
      databases_(std::move(databases)),
      options_(options),
      history_(history),
      recent_versions_(databases_.size()) {}

Duration Recorder::draw_commit_timeout() {
  return draw_one_in(16) ? 1us + loop_.draw_jitter(options_.max_short_timeout) : options_.timeout;
}

Future<void> Recorder::sleep_up_to(Duration limit) {
  if (!co_await databases_.front().sleep_for(loop_.draw_jitter(limit))) is_closed_ = true;
  co_return {};
}

std::optional<Version> Recorder::draw_recent_version(const Source& source) {
  const std::deque<Version>& versions = recent_versions_[source.database_index];
  if (versions.empty()) return std::nullopt;
  return draw_one_in(2) ? versions.back() : versions[draw_below(versions.size())];
}

Event Recorder::start_event(EventKind kind, const char* label, const CommitId& id) const {
  return {.kind = kind,
          .invocation = options_.get_time(),
          .client_id = id.client_id,
          .sequence = id.sequence,
          .label = label};
}

Event Recorder::start_transaction_event(const Source& source, const char* label) const {
  Event event = start_event(EventKind::transaction, label);
  event.session_id = source.session_id;
  if (source.session) event.client_id = source.session->get_client_id();
  return event;
}

Outcome Recorder::finish_event(Event event, Outcome outcome) {
  event.outcome = outcome;
  event.completion = options_.get_time();
  history_.events.push_back(std::move(event));
  return outcome;
}

void Recorder::note_error(Event& event, const Error& error) {
  event.label += fmt::format(": {}", get_error_name(error.code));
  if (event.kind == EventKind::leaderless_snapshot) event.label += ": " + error.message;
  if (error.code == ErrorCode::closed) is_closed_ = true;
  event.is_fenced = error.code == ErrorCode::session_fenced;
  if (!is_explained_by_faults(error.code)) note_unexpected_error(event, "unexpected error", error);
  if (error.code == ErrorCode::conflict && (error.version == 0 || error.conflict_end.empty())) {
    note_unexpected_error(event, "conflict without its version or range", error);
  }
}

void Recorder::note_unexpected_error(const Event& event, std::string_view description, const Error& error) {
  if (unexpected_error_) return;
  unexpected_error_ = format_error(error.code, "{} in {}: {}", description, event.label, error.message);
}

void Recorder::finish_transaction_event(Event event, const RecordedTransaction& transaction, Outcome outcome) {
  if (!event.has_cached_reads) event.snapshot_version = transaction.get_transaction().get_snapshot_version();
  event.operations = transaction.get_operations();
  event.annotation = transaction.get_annotation();
  finish_event(std::move(event), outcome);
}

void Recorder::record_application_error(Event event, const RecordedTransaction& attempt, const Error& error) {
  if (attempt.has_writes()) finish_transaction_event(event, attempt, Outcome::abandoned);
  note_error(event, error);
  if (event.has_cached_reads) {
    event.version = get_serial_version(attempt);
  } else {
    event.snapshot_version = attempt.get_transaction().get_snapshot_version();
  }
  event.operations = attempt.get_initial_reads();
  finish_event(std::move(event), Outcome::succeeded);
}

Outcome Recorder::record_commit(Event event, const Source& source, const RecordedTransaction& transaction,
                                const Result<Version>& result) {
  const Outcome outcome = result ? Outcome::succeeded : classify_commit_error(result.error());
  if (!result) note_error(event, result.error());
  if (result) event.version = *result;
  if (outcome == Outcome::reused) event.version = result.error().version;
  // With a known sequence, the conflict may be that of another copy, which had other reads.
  if (!result && result.error().code == ErrorCode::conflict && event.sequence == 0 &&
      !transaction.has_unrecorded_reads())
    event.version = result.error().version;
  // A failed read and a stored outcome have the same code. Only the leader's own decision names the conflict history.
  event.is_too_old = !result && result.error().code == ErrorCode::transaction_too_old &&
                     result.error().message.contains("conflict history") && event.sequence == 0 &&
                     transaction.has_writes() && !source.is_cached;
  // The checker needs an identity only to relate this event to others.
  if (event.sequence == 0 && (outcome == Outcome::unknown || source.session || !event.actor_id.empty())) {
    if (std::optional<CommitId> id = transaction.get_transaction().get_commit_id()) {
      event.client_id = std::move(id->client_id);
      event.sequence = id->sequence;
    }
  }
  if (result && transaction.has_writes()) {
    ++commit_count_;
    std::deque<Version>& versions = recent_versions_[source.database_index];
    versions.push_back(*result);
    if (versions.size() > kRecentVersionCount) versions.pop_front();
  }
  finish_transaction_event(std::move(event), transaction, outcome);
  return outcome;
}

Future<void> Recorder::run_transaction(Source source, const char* label, TransactionBody body) {
  Event event = start_transaction_event(source, label);
  std::optional<RecordedTransaction> attempt;
  const auto call_body = [&](Transaction& transaction) {
    // `run` promises that an attempt which it repeats is never applied.
    if (attempt) finish_transaction_event(event, *attempt, Outcome::rejected);
    return body(attempt.emplace(transaction));
  };
  const Duration timeout = draw_commit_timeout();
  const Result<void> result = co_await (source.session ? source.session->run(call_body, timeout)
                                                       : databases_[source.database_index].run(call_body, timeout));
  if (result) {
    record_commit(std::move(event), source, *attempt, get_serial_version(*attempt));
  } else if (result.error().code == ErrorCode::application_error) {
    record_application_error(std::move(event), *attempt, result.error());
  } else if (record_commit(std::move(event), source, *attempt, std::unexpected(result.error())) == Outcome::unknown) {
    co_await resolve_outcome({result.error().client_id, result.error().sequence});
  }
  co_return {};
}

Future<std::uint64_t> Recorder::run_cached_call(Source source, const char* label, TransactionBody body) {
  Event event = start_transaction_event(source, label);
  event.call_index = create_serial_number();
  event.has_cached_reads = true;
  std::optional<RecordedTransaction> attempt;
  const auto call_body = [&](Transaction& transaction) {
    if (attempt) finish_transaction_event(event, *attempt, Outcome::rejected);
    return body(attempt.emplace(transaction));
  };
  const auto start_call = [&] {
    if (!draw_one_in(24)) return source.session->run(call_body, draw_commit_timeout());
    // As a language binding cancels a call.
    const Transaction first = source.session->begin_run(options_.timeout);
    sleep_up_to(options_.max_short_timeout).then([first](const Result<void>&) { first.abandon_run(); });
    return detail::run_asynchronously<void>(first, call_body);
  };
  const Result<void> result = co_await start_call();
  co_return co_await finish_cached_call(std::move(event), source, attempt, result);
}

Future<std::uint64_t> Recorder::finish_cached_call(Event event, Source source,
                                                   const std::optional<RecordedTransaction>& attempt,
                                                   Result<void> result) {
  if (result) {
    record_commit(std::move(event), source, *attempt, get_serial_version(*attempt));
    co_return 0;
  }
  const Error& error = result.error();
  if (error.code == ErrorCode::application_error) {
    record_application_error(std::move(event), *attempt, error);
    co_return 0;
  }
  if (error.code == ErrorCode::unknown_outcome && attempt && attempt->has_writes()) {
    event.client_id = error.client_id;
    event.sequence = error.sequence;
    record_commit(std::move(event), source, *attempt, std::unexpected(error));
    // At once, get_outcome mostly races against the commit. Later, it finds the outcome that the session has kept.
    if (draw_one_in(2)) co_await sleep_up_to(4 * options_.max_short_timeout);
    co_await resolve_outcome({error.client_id, error.sequence});
    co_return error.sequence;
  }
  const bool exceeds_budget = error.code == ErrorCode::conflict && options_.may_exceed_reservation_budget;
  if (!error.is_retryable && !exceeds_budget &&
      error.code != (event.actor_id.empty() ? ErrorCode::session_fenced : ErrorCode::not_owner) &&
      error.code != ErrorCode::closed) {
    note_unexpected_error(event, "error that is not retryable, without pending writes", error);
  }
  note_error(event, error);
  if (attempt) event.operations = attempt->get_operations();
  finish_event(std::move(event), Outcome::rejected);
  co_return 0;
}

Future<void> Recorder::commit_transaction(Source source, const char* label, TransactionBody body) {
  Event event = start_transaction_event(source, label);
  Event snapshot_event = start_event(EventKind::strict_snapshot, label);
  const BeginOptions options{.allow_stale = draw_one_in(2), .timeout = options_.timeout};
  RecordedTransaction transaction(begin_transaction(databases_[source.database_index], source, options));
  const Result<void> body_result = co_await body(transaction);
  // Whatever becomes of the commit, the reads must be as new as those of snapshot().
  snapshot_event.snapshot_version = transaction.get_transaction().get_snapshot_version();
  if (!options.allow_stale && snapshot_event.snapshot_version != 0) {
    finish_event(std::move(snapshot_event), Outcome::succeeded);
  }
  if (!body_result) {
    note_error(event, body_result.error());
    finish_transaction_event(std::move(event), transaction, Outcome::abandoned);
    co_return {};
  }
  if (transaction.has_writes()) {
    event.invocation = options_.get_time();
    if (source.is_cached) event.call_index = create_serial_number();
  }
  const Transaction& handle = transaction.get_transaction();
  const Result<Version> result = co_await handle.commit({.timeout = draw_commit_timeout()});
  if (record_commit(event, source, transaction, result) != Outcome::unknown) co_return {};

  const CommitId id{result.error().client_id, result.error().sequence};
  if (draw_one_in(2)) {
    event.client_id = id.client_id;
    event.sequence = id.sequence;
    const Result<Version> second_result = co_await handle.commit({.timeout = options_.timeout});
    if (record_commit(event, source, transaction, second_result) != Outcome::unknown) co_return {};
  }
  co_return co_await resolve_outcome(id);
}

Future<std::optional<CommitId>> Recorder::commit_once(Source source, const char* label, TransactionBody body,
                                                      Duration timeout) {
  RecordedTransaction transaction(source.session->begin(options_.timeout));
  if (!co_await body(transaction)) co_return std::nullopt;
  Event event = start_transaction_event(source, label);
  const Result<Version> result = co_await transaction.get_transaction().commit({.timeout = timeout});
  if (record_commit(std::move(event), source, transaction, result) != Outcome::unknown) co_return std::nullopt;
  co_return transaction.get_transaction().get_commit_id();
}

Future<Outcome> Recorder::commit_copy(Source source, CommitId id, const char* label, TransactionBody body) {
  RecordedTransaction transaction(source.session ? source.session->begin(options_.timeout)
                                                 : databases_[source.database_index].begin(options_.timeout));
  const Result<void> body_result = co_await body(transaction);
  Event event = start_event(EventKind::transaction, label, id);
  event.session_id = source.session_id;
  if (!body_result) {
    note_error(event, body_result.error());
    finish_transaction_event(std::move(event), transaction, Outcome::abandoned);
    co_return Outcome::abandoned;
  }
  const Transaction& handle = transaction.get_transaction();
  // The commit waits for this read, and may time out before it is sent.
  if (draw_one_in(8)) std::ignore = handle.get(options_.key_prefix + "unused");
  Result<Version> result =
      co_await handle.commit({.client_id = id.client_id, .sequence = id.sequence, .timeout = draw_commit_timeout()});
  if (!result && result.error().code == ErrorCode::unknown_outcome && draw_one_in(2)) {
    record_commit(event, source, transaction, result);
    result = co_await handle.commit({.timeout = options_.timeout});
  }
  if (!result && result.error().is_retryable) {
    note_unexpected_error(event, "retryable error under a caller-owned ID", result.error());
  }
  co_return record_commit(std::move(event), source, transaction, result);
}

Future<void> Recorder::commit_colliding(Source source, CommitId id, const char* label, TransactionBody body) {
  RecordedTransaction transaction(source.session->begin(options_.timeout));
  if (!co_await body(transaction)) co_return {};
  // Without an identity, a success counts as a commit of its own.
  Event event = start_event(EventKind::transaction, label);
  const Result<Version> result =
      co_await transaction.get_transaction().commit({.client_id = id.client_id, .sequence = id.sequence});
  if (result) event.version = *result;
  finish_transaction_event(std::move(event), transaction, result ? Outcome::succeeded : Outcome::abandoned);
  co_return {};
}

Future<Outcome> Recorder::query_outcome(CommitId id, Duration timeout) {
  Event event = start_event(EventKind::get_outcome, "get_outcome", id);
  const auto result = co_await databases_[draw_source().database_index].get_outcome(id.client_id, id.sequence, timeout);
  if (!result) {
    note_error(event, result.error());
    const bool is_discarded = result.error().code == ErrorCode::outcome_discarded;
    co_return finish_event(std::move(event), is_discarded ? Outcome::discarded : Outcome::unknown);
  }
  event.version = result->version;
  co_return finish_event(std::move(event), result->is_committed ? Outcome::succeeded : Outcome::rejected);
}

Future<void> Recorder::resolve_outcome(CommitId id) {
  while (!is_expired() && co_await query_outcome(id, options_.timeout) == Outcome::unknown) {
    co_await sleep_up_to(kMaxResolutionDelay);
  }
  co_return {};
}

Future<Outcome> Recorder::acknowledge_outcomes(CommitId id) {
  Event event = start_event(EventKind::acknowledge_outcomes, "acknowledge", id);
  const Result<void> result = co_await databases_[draw_source().database_index].acknowledge_outcomes(
      id.client_id, id.sequence, draw_commit_timeout());
  if (!result) note_error(event, result.error());
  co_return finish_event(std::move(event), result ? Outcome::succeeded : Outcome::unknown);
}

// To the checker, a deletion opens a session that is never used, and may acknowledge any outcome.
Future<Outcome> Recorder::delete_client(std::string client_id) {
  const CommitId id{std::move(client_id), UINT64_MAX};
  finish_event(start_event(EventKind::acknowledge_outcomes, "delete_client", id), Outcome::unknown);
  Event event = start_event(EventKind::open_session, "delete_client", id);
  event.session_id = loop_.draw_random() | 1;
  const Database& database = databases_[draw_source().database_index];
  const Result<void> result = co_await database.delete_client(id.client_id, draw_commit_timeout());
  if (result) co_return finish_event(std::move(event), Outcome::succeeded);
  note_error(event, result.error());
  co_return finish_event(std::move(event), result.error().is_retryable ? Outcome::rejected : Outcome::unknown);
}

Future<Source> Recorder::open_session(std::string client_id, SessionOptions options,
                                      std::optional<std::size_t> database_index) {
  Source source = database_index ? Source{*database_index} : draw_source();
  source.is_cached = !options.cache_ranges.empty();
  options.timeout = draw_commit_timeout();
  source.session_id = loop_.draw_random() | 1;
  Event event = start_event(EventKind::open_session, "open_session", {client_id, 0});
  event.session_id = source.session_id;
  event.lease_id = options.lease ? options.lease->get_id() : 0;
  event.expected_owner_id = options.expected_owner;
  const Result<Session> session =
      co_await databases_[source.database_index].open_session(client_id, std::move(options));
  if (!session) {
    note_error(event, session.error());
    finish_event(std::move(event), session.error().is_retryable ? Outcome::rejected : Outcome::unknown);
    co_return std::unexpected(session.error());
  }
  event.sequence = session->get_last_committed_sequence();
  event.generation = session->get_generation();
  finish_event(std::move(event), Outcome::succeeded);
  source.session = *session;
  co_return source;
}

Future<void> Recorder::wait_until_fenced(Source source) {
  Event event = start_event(EventKind::wait_until_fenced, "wait_until_fenced", {source.session->get_client_id(), 0});
  event.session_id = source.session_id;
  Result<void> result;
  do {
    result = co_await source.session->wait_until_fenced({.timeout = options_.timeout});
  } while (!result && result.error().code == ErrorCode::timeout && !is_expired());
  if (!result) note_error(event, result.error());
  event.is_fenced = result.has_value();
  finish_event(std::move(event), result ? Outcome::succeeded : Outcome::unknown);
  co_return {};
}

Future<void> Recorder::read_snapshot(Source source, const char* label, SnapshotOptions options,
                                     std::function<Future<void>(RecordedReader&)> body) {
  const bool is_strict = !options.version && !options.allow_stale;
  Event event = start_event(is_strict ? EventKind::strict_snapshot : EventKind::leaderless_snapshot, label);
  if (options.timeout == kDefaultTimeout) options.timeout = options_.timeout;
  const Result<Snapshot> snapshot = co_await databases_[source.database_index].snapshot(options);
  Result<void> result;
  if (snapshot) {
    Event read_event = start_event(EventKind::leaderless_snapshot, label);
    RecordedReader reader(*snapshot);
    result = co_await body(reader);
    // Once a strict snapshot is open, its reads need no leader either.
    if (is_strict && !result && result.error().code != ErrorCode::application_error) {
      note_error(read_event, result.error());
      finish_event(std::move(read_event), Outcome::unknown);
    }
    event.snapshot_version = options.version.value_or(snapshot->get_version());
    event.operations = reader.get_operations();
  } else {
    result = std::unexpected(snapshot.error());
  }
  if (!result) note_error(event, result.error());
  finish_event(std::move(event), result || (is_strict && snapshot) ? Outcome::succeeded : Outcome::unknown);
  co_return result;
}

Future<void> Recorder::read_cached_snapshot(Source source, std::vector<CacheRange> ranges) {
  Event event = start_transaction_event(source, "cached_snapshot");
  event.kind = EventKind::cached_snapshot;
  event.sequence = source.session->get_last_committed_sequence();
  const Result<CachedSnapshot> snapshot = co_await source.session->get_cached_snapshot();
  if (!snapshot) co_return {};
  event.snapshot_version = snapshot->get_version();
  for (const auto& [begin, end] : ranges) {
    Operation read{.kind = OperationKind::get_range, .key = begin, .end = end};
    const std::vector<KeyValue> rows = snapshot->get_range(begin, end).value();
    for (const auto& [key, value] : rows) read.rows.emplace_back(key, value);
    event.operations.append_operation(read);
  }
  finish_event(std::move(event), Outcome::succeeded);
  co_return {};
}

Future<void> Recorder::watch_key(std::string key, std::function<Future<Outcome>()> write) {
  Event event = start_event(EventKind::watch, "watch");
  AWAIT_OR_RETURN(snapshot, databases_[draw_source().database_index].snapshot({.timeout = options_.timeout}));
  RecordedReader reader(snapshot);
  AWAIT_OR_RETURN(value, reader.get(key));
  event.snapshot_version = snapshot.get_version();
  event.operations = reader.get_operations();
  std::stop_source cancellation;
  Future<Version> watch = snapshot.watch(key, {.timeout = kWatchTimeout, .stop_token = cancellation.get_token()});
  co_await sleep_up_to(draw_one_in(2) ? options_.max_open_duration : options_.max_short_timeout);
  if (co_await write() != Outcome::succeeded) cancellation.request_stop();
  const Result<Version> result = co_await watch;
  if (!result) note_error(event, result.error());
  event.version = result.value_or(0);
  finish_event(std::move(event), result ? Outcome::succeeded : Outcome::unknown);
  co_return {};
}

}  // namespace tillerkv::checker
