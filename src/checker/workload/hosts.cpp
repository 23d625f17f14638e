#include "checker/workload/hosts.h"

#include <algorithm>
#include <map>

#include "client/host/actor_names.h"

namespace tillerkv::checker {
namespace {

using Fact = LeaseFact::Kind;

constexpr Duration kLeaseTtl = 500ms;
constexpr std::size_t kActorCount = 4;
constexpr std::size_t kRequestHistory = 3;
constexpr std::uint64_t kMaxStepCount = 80;
constexpr Duration kPollInterval = 100ms;
// Polls after the last fault. By then every claim and release has taken effect.
constexpr int kMaxFinalPollCount = 400;

struct Actor {
  Game game;
  std::uint64_t request_count = 0;
};

struct Host {
  std::size_t database_index;
  ActorHost handle;
  std::map<std::string, std::uint64_t> session_ids{};  // By actor ID.
  bool is_leaving = false;
};

class ActorSet {
 public:
  ActorSet(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string name)
      : recorder_(recorder), options_(options), name_(std::move(name)), names_(name_) {
    for (std::size_t index = 0; index < kActorCount; ++index) {
      const Game actor_game = game.create_actor_game();
      if (std::ranges::count(actors_, actor_game.get_actor_id(), get_actor_id) == 0) actors_.push_back({actor_game});
    }
  }

  Future<void> execute_steps() {
    co_await open_host();
    if (hosts_.empty()) co_return {};
    for (std::uint64_t count = recorder_.draw_below(kMaxStepCount); count > 0 && !recorder_.is_finishing(); --count) {
      steps_.push_back(start_step());
      if (recorder_.draw_one_in(2)) co_await recorder_.sleep_up_to(options_.max_short_timeout);
      if (recorder_.draw_one_in(16)) co_await recorder_.sleep_up_to(options_.max_open_duration);
    }
    // Without such a host, calls would wait for their whole timeout.
    while (std::ranges::all_of(hosts_, &Host::is_leaving) && !recorder_.is_expired()) co_await open_host();
    for (Future<void>& step : std::exchange(steps_, {})) co_await step;
    Result<void> audit = co_await audit_hosts();
    for (int count = 0; !audit && count < kMaxFinalPollCount && !recorder_.is_expired();
         count += recorder_.is_finishing()) {
      co_await recorder_.sleep_up_to(kPollInterval);
      audit = co_await audit_hosts();
    }
    if (!audit && !recorder_.is_expired()) recorder_.report_violation(audit.error());
    for (Host& host : hosts_) steps_.push_back(close_host(host));
    for (Future<void>& step : steps_) co_await step;
    for (Future<void>& reader : event_readers_) co_await reader;
    co_return {};
  }

 private:
  static std::string get_actor_id(const Actor& actor) { return actor.game.get_actor_id(); }
  const Database& draw_database() { return recorder_.get_database(recorder_.draw_source().database_index); }
  // Mostly the newest ones, which are live.
  Host& draw_host() {
    return hosts_[hosts_.size() - 1 - recorder_.draw_below(std::min<std::size_t>(hosts_.size(), 3))];
  }
  void record_fact(Fact kind, const Host& host, const char* label) {
    recorder_.add_lease_fact({kind, options_.get_time(), host.handle.get_lease().id, 0, label});
  }

  Future<void> start_step() {
    const std::uint64_t percentile = recorder_.draw_below(100);
    if (percentile < 8) return open_host();
    if (percentile < 10) return revoke_host(draw_host());
    if (percentile < 12) return drain_host(draw_host());
    if (percentile < 14) return close_host(draw_host());
    if (percentile < 17) return restore_directory();
    return start_burst();
  }

  Future<void> open_host() {
    ActorHostOptions options{.name = std::to_string(recorder_.create_serial_number()), .ttl = kLeaseTtl};
    if (!hosts_.empty() && recorder_.draw_one_in(3)) options.name = draw_host().handle.get_lease().name;
    const std::string name = options.name;
    ++opening_counts_[name];
    for (Host& host : hosts_) {
      if (host.handle.get_lease().name != name) continue;
      host.is_leaving = true;
      record_fact(Fact::may_end, host, "open_actor_host");
    }
    // The workload's other keys and ranges lie below this prefix.
    options.request_prefix = fmt::format("{}~{}/{{}}/", options_.key_prefix, name_);
    options.request_history = kRequestHistory;
    if (!recorder_.draw_one_in(8)) {
      options.cache_prefixes.push_back(options_.key_prefix + (recorder_.draw_one_in(4) ? "{}/note/" : "{}/"));
    }
    if (recorder_.draw_one_in(2)) options.cache_prefixes.push_back(*options.request_prefix);
    if (recorder_.draw_one_in(2)) options.max_pool_size = 1 + recorder_.draw_below(2);
    if (recorder_.draw_one_in(2)) options.idle_timeout = options_.max_short_timeout;
    if (recorder_.draw_one_in(4)) options.pipeline_depth = 1 + recorder_.draw_below(3);
    options.timeout = recorder_.draw_commit_timeout();
    const std::size_t database_index = recorder_.draw_source().database_index;
    const Time invocation = options_.get_time();
    AWAIT_OR_RETURN(handle, recorder_.get_database(database_index).open_actor_host(name_, options));
    recorder_.add_lease_fact({Fact::is_live, invocation, handle.get_lease().id, 0, "open_actor_host"});
    // The openings of one name may overlap.
    if (opening_counts_[name] > 1 && opening_counts_[name] != 1 + std::ranges::count(hosts_, name, get_host_name)) {
      recorder_.add_lease_fact({Fact::may_end, invocation, handle.get_lease().id, 0, "open_actor_host"});
    }
    for (Host& host : hosts_) {
      if (get_host_name(host) != name || host.handle.get_lease().id < handle.get_lease().id) continue;
      recorder_.add_lease_fact({Fact::may_end, invocation, handle.get_lease().id, 0, "open_actor_host"});
    }
    event_readers_.push_back(read_events(hosts_.emplace_back(database_index, handle)));
    co_return {};
  }

  static const std::string& get_host_name(const Host& host) { return host.handle.get_lease().name; }

  Future<void> read_events(Host& host) {
    const Stream<ActorHostEvent> events = host.handle.read_events();
    while (true) {
      AWAIT_OR_RETURN(batch, events.read_batch());
      if (batch.empty()) co_return {};
      if (std::ranges::count(batch, ActorHostEvent::Kind::ended, &ActorHostEvent::kind) == 0) continue;
      host.is_leaving = true;
      record_fact(Fact::has_ended, host, "ended");
    }
  }

  Future<void> revoke_host(Host& host) {
    host.is_leaving = true;
    record_fact(Fact::may_end, host, "revoke_lease");
    if (co_await draw_database().revoke_lease(host.handle.get_lease().id, recorder_.draw_commit_timeout())) {
      record_fact(Fact::has_ended, host, "revoke_lease");
    }
    co_return {};
  }

  Future<void> drain_host(Host& host) {
    host.is_leaving = true;
    return host.handle.drain(recorder_.draw_commit_timeout());
  }

  Future<void> close_host(Host& host) {
    host.is_leaving = true;
    record_fact(Fact::may_end, host, "close");
    return host.handle.close(recorder_.draw_commit_timeout());
  }

  // Replaces the directory by what it was at the previous call, as the restore of a prefix would.
  Future<void> restore_directory() {
    const KeyRange range = names_.get_directory_range();
    std::vector<KeyValue> rows;
    const auto replace_rows = [&](Transaction& transaction) -> Future<void> {
      AWAIT_OR_RETURN(current_rows, transaction.get_range(range.begin, range.end));
      rows = std::move(current_rows);
      std::ignore = transaction.clear_range(range.begin, range.end);
      for (const KeyValue& row : saved_rows_) std::ignore = transaction.set(row.key, row.value);
      co_return {};
    };
    if (co_await draw_database().run(replace_rows, options_.timeout)) saved_rows_ = std::move(rows);
    co_return {};
  }

  Future<void> start_burst() {
    Actor& actor = actors_[recorder_.draw_below(actors_.size())];
    Host* host = recorder_.draw_one_in(4) ? nullptr : (co_await locate_actor(actor)).value_or(nullptr);
    if (host == nullptr) host = &draw_host();
    std::vector<Future<void>> calls;
    for (std::uint64_t count = 1 + recorder_.draw_below(recorder_.draw_one_in(16) ? 24 : 4); count > 0; --count) {
      calls.push_back(call_actor(*host, actor));
      if (recorder_.draw_one_in(16)) std::ignore = host->handle.deactivate(get_actor_id(actor));
      if (recorder_.draw_one_in(4)) co_await recorder_.sleep_up_to(options_.max_short_timeout);
    }
    for (Future<void>& call : calls) co_await call;
    co_return {};
  }

  // Yields null unless one of `hosts_` is the probable owner.
  Future<Host*> locate_actor(const Actor& actor) {
    AWAIT_OR_RETURN(owner, draw_database().locate_actor(name_, get_actor_id(actor), options_.timeout));
    const auto host = std::ranges::find(hosts_, owner, [](const Host& other) { return other.handle.get_lease(); });
    co_return host == hosts_.end() ? nullptr : &*host;
  }

  // Returns a new ID, or one that may have taken effect or left the history.
  std::string draw_request_id(Actor& actor) {
    const std::uint64_t age = recorder_.draw_one_in(2) ? 0 : 1 + recorder_.draw_below(2 * kRequestHistory);
    return fmt::format("{:08}",
                       age == 0 || age > actor.request_count ? ++actor.request_count : actor.request_count + 1 - age);
  }

  // Succeeds if the call does.
  Future<void> call_actor(Host& host, Actor& actor) {
    const std::string actor_id = get_actor_id(actor);
    const auto [label, body] = actor.game.draw_actor_body();
    Event event = recorder_.start_event(EventKind::transaction, label);
    event.session_id = host.session_ids.try_emplace(actor_id, recorder_.draw_below(UINT64_MAX) | 1).first->second;
    event.call_index = recorder_.create_serial_number();
    event.has_cached_reads = true;
    event.lease_id = host.handle.get_lease().id;
    event.actor_id = name_ + '/' + actor_id;
    ActorCallOptions options{.timeout = recorder_.draw_commit_timeout()};
    if (recorder_.draw_one_in(3)) options.request_id = event.request_id = draw_request_id(actor);
    if (recorder_.draw_one_in(3)) options.prefetch = actor.game.draw_prefetch_keys();

    std::optional<RecordedTransaction> attempt;
    const auto call_body = [&](Transaction& transaction) -> Future<void> {
      if (attempt) recorder_.finish_transaction_event(event, *attempt, Outcome::rejected);
      event.request_result.reset();
      attempt.emplace(transaction);
      if (!options.request_id) co_return co_await body(*attempt);
      Result<std::optional<RequestResult>> stored = co_await ActorHost::find_request_result(transaction);
      // To the recorder, an ID below the floor is the function's own error.
      if (!stored && stored.error().code == ErrorCode::outcome_discarded)
        stored.error().code = ErrorCode::application_error;
      if (!stored) co_return std::unexpected(std::move(stored.error()));
      if (*stored) {
        event.request_result = (*stored)->value_or("");
        co_return {};
      }
      if (Result<void> called = co_await body(*attempt); !called) co_return called;
      // The checker sees only the commits with recorded writes.
      attempt->add(actor.game.draw_call_counter(), 1);
      event.request_result = std::to_string(recorder_.create_serial_number());
      co_return ActorHost::store_request_result(transaction, event.request_result);
    };
    const Transaction first = host.handle.begin_run(actor_id, options);
    if (recorder_.draw_one_in(24)) {
      recorder_.sleep_up_to(options_.max_short_timeout).then([first](const Result<void>&) { first.abandon_run(); });
    }
    Result<void> result = co_await detail::run_asynchronously<void>(first, call_body);
    // The recorder would take this error for the closing of a database.
    if (!result && result.error().code == ErrorCode::closed && host.is_leaving)
      result.error().code = ErrorCode::not_owner;
    const std::uint64_t unknown_sequence =
        (co_await recorder_.finish_cached_call(event, {host.database_index, {}, 0, true}, attempt, result)).value_or(0);

    Version version = result && attempt->has_writes() ? **attempt->get_transaction().get_commit_result() : 0;
    if (unknown_sequence != 0 && !recorder_.is_expired()) {
      const CommitId id{result.error().client_id, unknown_sequence};
      version = (co_await draw_database().get_outcome(id.client_id, id.sequence, options_.timeout))
                    .value_or(tillerkv::Outcome{})
                    .version;
      if (recorder_.draw_one_in(2)) co_await recorder_.acknowledge_outcomes(id);
    }
    if (version != 0) co_await record_owner(actor_id, version);
    co_return result;
  }

  // Records nothing if the version has expired.
  Future<void> record_owner(std::string actor_id, Version version) {
    Event event = recorder_.start_event(EventKind::actor_owner, "actor_owner");
    AWAIT_OR_RETURN(snapshot, draw_database().snapshot({.version = version, .timeout = options_.timeout}));
    AWAIT_OR_RETURN(row, snapshot.get(names_.make_group_key(client::compute_group(actor_id))));
    event.version = version;
    event.actor_id = name_ + '/' + actor_id;
    event.lease_id = client::decode_group_row(row.value_or(""));
    recorder_.finish_event(std::move(event), Outcome::succeeded);
    co_return {};
  }

  // Fails until each actor commits on a host that is not leaving, and the ended hosts own no client ID.
  Future<void> audit_hosts() {
    if (std::ranges::all_of(hosts_, &Host::is_leaving)) co_await open_host();
    for (Host& host : hosts_) {
      if (!host.is_leaving) continue;
      co_await close_host(host);
      const std::uint64_t lease_id = host.handle.get_lease().id;
      AWAIT_OR_RETURN(client_ids, draw_database().list_sessions(lease_id, {.timeout = options_.timeout}));
      if (client_ids.empty()) continue;
      co_return make_error(ErrorCode::application_error, "the ended lease {} still owns client_id {}", lease_id,
                           client_ids.front());
    }
    for (Actor& actor : actors_) {
      AWAIT_OR_RETURN(host, locate_actor(actor));
      Result<void> called = make_error(ErrorCode::application_error, "actor {} has no host", get_actor_id(actor));
      if (host == nullptr) co_return called;
      called = co_await call_actor(*host, actor);
      if (!called && called.error().code != ErrorCode::application_error) co_return called;
    }
    co_return {};
  }

  Recorder& recorder_;
  const WorkloadOptions& options_;
  const std::string name_;
  const client::ActorSetNames names_;
  std::deque<Actor> actors_;
  std::deque<Host> hosts_;
  std::map<std::string, std::ptrdiff_t> opening_counts_;  // By host name.
  std::vector<KeyValue> saved_rows_;
  std::vector<Future<void>> steps_;
  std::vector<Future<void>> event_readers_;
};

}  // namespace

Future<void> run_hosts(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string actor_set) {
  ActorSet hosts(recorder, game, options, std::move(actor_set));
  co_return co_await hosts.execute_steps();
}

}  // namespace tillerkv::checker
