#include "checker/workload/engines.h"

#include <algorithm>
#include <map>
#include <set>

namespace tillerkv::checker {
namespace {

using Fact = LeaseFact::Kind;

constexpr Duration kLeaseTtl = 500ms;
constexpr std::uint64_t kActorCount = 3;
constexpr std::uint64_t kMaxStepCount = 60;
constexpr Duration kPollInterval = 100ms;
// Polls after the last fault. By then every release and notification has taken effect.
constexpr int kMaxFinalPollCount = 400;

struct Engine {
  std::size_t database_index;
  OwnerLease lease;
  std::vector<Source> sessions{};  // Those that it has not closed.
  bool is_expiring = false;
  bool is_revoked = false;
};

class EngineGroup {
 public:
  EngineGroup(Recorder& recorder, Game game, const WorkloadOptions& options, std::string prefix)
      : recorder_(recorder), game_(std::move(game)), options_(options), prefix_(std::move(prefix)) {}

  Future<void> execute_steps() {
    co_await open_lease();
    if (engines_.empty()) co_return {};
    const Stream<LeaseRecord> changes = draw_database().watch_leases();
    Future<void> watch = record_changes(changes);
    co_await open_lease();
    for (std::uint64_t count = recorder_.draw_below(kMaxStepCount); count > 0 && !recorder_.is_finishing(); --count) {
      steps_.push_back(start_step());
      if (recorder_.draw_one_in(2)) co_await recorder_.sleep_up_to(options_.max_short_timeout);
      if (recorder_.draw_one_in(16)) co_await recorder_.sleep_up_to(options_.max_open_duration);
    }
    for (Future<void>& step : steps_) co_await step;
    Result<void> audit = co_await audit_engines();
    for (int count = 0; !audit && count < kMaxFinalPollCount && !recorder_.is_expired();
         count += recorder_.is_finishing()) {
      co_await recorder_.sleep_up_to(kPollInterval);
      audit = co_await audit_engines();
    }
    if (!audit && !recorder_.is_expired()) recorder_.report_violation(audit.error());
    changes.close();
    co_await watch;
    for (const Engine& engine : engines_) {
      record_fact(Fact::may_end, engine.lease.get_id(), "close");
      std::ignore = co_await engine.lease.close(options_.timeout);
    }
    co_return {};
  }

 private:
  const Database& draw_database() { return recorder_.get_database(recorder_.draw_source().database_index); }
  std::string draw_client_id() { return fmt::format("{}/{}", prefix_, recorder_.draw_below(kActorCount)); }
  void record_fact(Fact kind, std::uint64_t lease_id, const char* label) {
    recorder_.add_lease_fact({kind, options_.get_time(), lease_id, 0, label});
  }
  void record_state(const LeaseRecord& lease, Time invocation, const char* label) {
    if (!lease.is_live) return record_fact(Fact::has_ended, lease.id, label);
    recorder_.add_lease_fact({Fact::is_live, invocation, lease.id, 0, label});
  }

  Future<void> start_step() {
    // Mostly the newest ones, whose leases are live.
    Engine& engine = engines_[engines_.size() - 1 - recorder_.draw_below(std::min<std::size_t>(engines_.size(), 3))];
    const std::uint64_t percentile = recorder_.draw_below(100);
    if (percentile < 6) return open_lease();
    if (percentile < 12) return end_lease(engine);
    if (percentile < 20) return close_session(engine);
    if (percentile < 28) return list_leases();
    if (percentile < 60) return claim_actor(engine);
    return call_actor(engine);
  }

  Future<void> open_lease() {
    const std::size_t database_index = recorder_.draw_source().database_index;
    std::string name = fmt::format("{}/{}", prefix_, recorder_.create_serial_number());
    if (!engines_.empty() && recorder_.draw_one_in(4)) {
      name = engines_.back().lease.get_name();
      reused_names_.insert(name);
      record_fact(Fact::may_end, engines_.back().lease.get_id(), "open_lease");
    }
    // Nothing calls `renew`, so such a lease expires.
    const bool is_manual = recorder_.draw_one_in(8);
    const Time invocation = options_.get_time();
    const Database& database = recorder_.get_database(database_index);
    const Result<OwnerLease> lease =
        co_await database.open_lease(name, {.ttl = kLeaseTtl,
                                            .renew = is_manual ? LeaseRenewal::manual : LeaseRenewal::automatic,
                                            .timeout = recorder_.draw_commit_timeout()});
    if (!lease) co_return {};
    recorder_.add_lease_fact({Fact::is_live, invocation, lease->get_id(), 0, "open_lease"});
    if (is_manual || reused_names_.contains(name)) {
      recorder_.add_lease_fact({Fact::may_end, invocation, lease->get_id(), 0, "open_lease"});
    }
    engines_.push_back({.database_index = database_index, .lease = *lease, .is_expiring = is_manual});
    // The client then detects fences by itself, and the checker requires a cause for each.
    if (recorder_.draw_one_in(4)) database.read_session_events().close();
    co_return {};
  }

  Future<void> end_lease(Engine& engine) {
    record_fact(Fact::may_end, engine.lease.get_id(), "revoke_lease");
    if (!co_await draw_database().revoke_lease(engine.lease.get_id(), recorder_.draw_commit_timeout())) co_return {};
    record_fact(Fact::has_ended, engine.lease.get_id(), "revoke_lease");
    engine.is_revoked = true;
    // Its client may not know of the end yet.
    co_await recorder_.sleep_up_to(10us);
    co_return co_await call_actor(engine);
  }

  Future<void> claim_actor(Engine& engine) {
    SessionOptions options;
    if (!recorder_.draw_one_in(4)) options.cache_ranges = game_.draw_cache_ranges();
    if (!recorder_.draw_one_in(16)) options.lease = engine.lease;
    if (options.lease && recorder_.draw_one_in(4)) {
      options.expected_owner = engines_[recorder_.draw_below(engines_.size())].lease.get_id();
    }
    const Time invocation = options_.get_time();
    const Result<Source> source = co_await recorder_.open_session(draw_client_id(), options, engine.database_index);
    if (source && options.lease) engine.sessions.push_back(*source);
    if (!source && source.error().owner) record_state(*source.error().owner, invocation, "session_owned");
    co_return {};
  }

  Future<void> call_actor(Engine& engine) {
    if (engine.sessions.empty()) co_return {};
    const Source source = recorder_.draw_one_in(2) ? engine.sessions.back()
                                                   : engine.sessions[recorder_.draw_below(engine.sessions.size())];
    const TransactionBody body =
        std::bind_front(recorder_.draw_one_in(2) ? &Game::trade_item : &Game::write_blindly, &game_);
    if (!source.is_cached) co_return co_await recorder_.run_transaction(source, "engine_call", body);
    co_await recorder_.run_cached_call(source, "engine_call", body);
    co_return {};
  }

  Future<void> close_session(Engine& engine) {
    if (engine.sessions.empty()) co_return {};
    std::swap(engine.sessions[recorder_.draw_below(engine.sessions.size())], engine.sessions.back());
    const Source source = engine.sessions.back();
    engine.sessions.pop_back();
    recorder_.add_lease_fact(
        {Fact::may_release, options_.get_time(), engine.lease.get_id(), source.session_id, "close"});
    std::ignore = co_await source.session->close(options_.timeout);
    co_return {};
  }

  Future<void> list_leases() {
    const Time invocation = options_.get_time();
    const std::size_t engine_count = engines_.size();
    AWAIT_OR_RETURN(leases, draw_database().list_leases(options_.timeout));
    for (std::size_t index = 0; index < engine_count; ++index) {
      const std::uint64_t lease_id = engines_[index].lease.get_id();
      const auto listed = std::ranges::find(leases, lease_id, &LeaseRecord::id);
      record_state(listed != leases.end() ? *listed : LeaseRecord{.id = lease_id}, invocation, "list_leases");
    }
    co_return {};
  }

  // O6: a lease that is opened after the first record is reported as live, and then as ended.
  Future<void> record_changes(Stream<LeaseRecord> changes) {
    for (bool is_listing = true;; is_listing = false) {
      const Result<std::vector<LeaseRecord>> batch = co_await changes.read_batch();
      has_watch_failed_ = !batch;
      if (!batch || batch->empty()) co_return {};
      for (const LeaseRecord& lease : *batch) {
        if (!lease.is_live) record_fact(Fact::has_ended, lease.id, "watch_leases");
        const auto [state, is_new] = watched_states_.emplace(lease.id, lease.is_live);
        if (is_new ? lease.is_live || is_listing : std::exchange(state->second, false) && !lease.is_live) continue;
        recorder_.report_violation(
            format_error(ErrorCode::application_error, "watch_leases omits or repeats an event of lease {}", lease.id));
      }
    }
  }

  // Fails until each live lease owns exactly the actors for which its engine has a session that is not fenced.
  Future<void> audit_engines() {
    if (Result<void> listed = co_await list_leases(); !listed) co_return listed;
    for (Engine& engine : engines_) {
      const std::uint64_t lease_id = engine.lease.get_id();
      // Some seeds change the leader many times a second, and each leader starts the TTL again.
      const bool must_end = engine.is_revoked || (engine.is_expiring && !recorder_.is_finishing());
      const bool is_ended =
          !must_end ? !engine.lease.renew() : (co_await engine.lease.wait_until_ended({.timeout = 1ms})).has_value();
      const auto watched = watched_states_.find(lease_id);
      if (is_ended ? !has_watch_failed_ && watched != watched_states_.end() && watched->second : must_end) {
        co_return make_error(ErrorCode::application_error, "the end of lease {} is not reported", lease_id);
      }
      if (is_ended) continue;
      if (Result<void> audit = co_await audit_sessions(engine); !audit) co_return audit;
    }
    co_return {};
  }

  Future<void> audit_sessions(Engine& engine) {
    const std::uint64_t lease_id = engine.lease.get_id();
    std::set<std::string> served_ids;
    for (const Source& source : engine.sessions) {
      if (!co_await source.session->wait_until_fenced({.timeout = kPollInterval / 4})) {
        served_ids.insert(source.session->get_client_id());
      }
    }
    AWAIT_OR_RETURN(owned_ids, draw_database().list_sessions(lease_id, {.timeout = options_.timeout}));
    if (!std::ranges::equal(owned_ids, served_ids)) {
      co_return make_error(ErrorCode::application_error,
                           "lease {} owns {} actors, which are not the {} that its engine serves", lease_id,
                           owned_ids.size(), served_ids.size());
    }
    for (const std::string& client_id : owned_ids) {
      AWAIT_OR_RETURN(owner, draw_database().get_owner(client_id, options_.timeout));
      if (owner && owner->id == lease_id) continue;
      co_return make_error(ErrorCode::application_error, "get_owner contradicts list_sessions of lease {}", lease_id);
    }
    co_return {};
  }

  Recorder& recorder_;
  Game game_;
  const WorkloadOptions& options_;
  std::string prefix_;
  std::deque<Engine> engines_;
  std::set<std::string> reused_names_;
  std::vector<Future<void>> steps_;
  std::map<std::uint64_t, bool> watched_states_;  // is_live, by lease ID.
  bool has_watch_failed_ = false;
};

}  // namespace

Future<void> run_engines(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string prefix) {
  EngineGroup engines(recorder, game.create_actor_game(), options, std::move(prefix));
  co_return co_await engines.execute_steps();
}

}  // namespace tillerkv::checker
