#include "leader/role/candidacy.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

// Each rank waits this much longer than the one before it, which covers a pre-vote and a grant request.
constexpr Duration kRankDelay = 15ms;
constexpr Duration kFollowerJitter = 100ms;
constexpr Duration kMinRetryDelay = 10ms;
constexpr int kMaxRetryDoublings = 5;
constexpr Duration kRecoveryTimeout = 5s;
// A candidate that can receive but not send must not keep the nodes from a leader that it has wrongly suspected.
constexpr Duration kAnnouncementTimeout = 100ms;
constexpr Duration kHandoverTimeout = 20ms;
// After a handover, the other nodes start their elections first.
constexpr Duration kHandoverDeferral = 300ms;
// A standby or a deposed leader keeps its state until a leader has served this long without naming it as a standby.
constexpr Duration kDemotionDelay = 2s;
// After an outage of the store, the list of standbys may be lost, and the nodes reconnect at different times. A node
// without a conflict history waits this much longer.
constexpr Duration kOutageDeferral = 400ms;

}  // namespace

Candidacy::Candidacy(EventLoop& loop, EventLoop& index_loop, std::string address, Store& store,
                     const LeaderOptions& options, Handlers handlers)
    : loop_(loop),
      address_(std::move(address)),
      store_(store),
      lease_(store.get_lease()),
      options_(options),
      handlers_(std::move(handlers)),
      state_(loop, index_loop, store.get_log_reader(), store.get_row_reader(), options,
             [this] { serve_if_recovered(); }),
      role_timer_(loop.create_timer([this] { handle_role_timer(); })),
      demotion_timer_(loop.create_timer([this] {
        if (has_role<Follower>()) state_.discard_state();
        update_following();
      })) {
  lease_.watch_view([this] { handle_view_change(); });
}

FencedLog* Candidacy::get_log() const {
  if (const auto* recovering = std::get_if<Recovering>(&role_)) return recovering->log;
  const auto* leader = std::get_if<Leader>(&role_);
  return leader ? leader->log : nullptr;
}

CommitPipeline* Candidacy::get_pipeline() const {
  const auto* leader = std::get_if<Leader>(&role_);
  return leader ? leader->pipeline.get() : nullptr;
}

Version Candidacy::get_conflict_floor() const {
  return state_.get_resolver() ? state_.get_resolver()->get_conflict_index().get_floor() : 0;
}

bool Candidacy::is_standby() const { return contains_name(lease_.get_view().standbys, address_); }

bool Candidacy::has_lease_holder() const {
  const LeaseView& view = lease_.get_view();
  return view.is_reachable && !view.is_vacant;
}

bool Candidacy::is_epoch_start_committed() const {
  return get_commit_point().index >= get_log()->get_epoch_start().index;
}

void Candidacy::handle_view_change() {
  const LeaseView& view = lease_.get_view();
  if (std::exchange(was_reachable_, view.is_reachable) && !view.is_reachable) is_after_outage_ = true;
  if (has_lease_holder() && !view.standbys.empty()) is_after_outage_ = false;
  update_following();
  if (!view.is_vacant) failure_count_ = 0;
  if (has_role<Follower>()) schedule_election();
}

void Candidacy::update_following() {
  if (get_log() || (is_standby() && !is_withdrawn_)) {
    demotion_timer_->cancel();
    if (!has_role<Leader>()) state_.start_following();
  } else if (!has_lease_holder()) {
    demotion_timer_->cancel();
  } else if (!state_.is_empty() && !demotion_timer_->is_pending()) {
    demotion_timer_->start(kDemotionDelay);
  }
}

Duration Candidacy::draw_election_delay() {
  const std::vector<std::string>& standbys = lease_.get_view().standbys;
  const auto rank = state_.is_lagging() ? standbys.end() : std::ranges::find(standbys, address_);
  Duration delay = kRankDelay * (rank - standbys.begin());
  if (rank == standbys.end()) delay += loop_.draw_jitter(kFollowerJitter);
  if (is_after_outage_ && !state_.get_resolver()) delay += kOutageDeferral;
  if (failure_count_ > 0) {
    const Duration backoff = kMinRetryDelay * (1 << std::min(failure_count_ - 1, kMaxRetryDoublings));
    delay += backoff / 2 + loop_.draw_jitter(backoff);
  }
  return std::max(delay, deferred_until_ - loop_.get_time());
}

void Candidacy::schedule_election() {
  if (is_withdrawn_ || !lease_.get_view().is_vacant) return role_timer_->cancel();
  role_timer_->start(draw_election_delay());
}

void Candidacy::handle_role_timer() {
  if (has_role<Follower>()) return start_election();
  if (has_role<Candidate>()) return set_announced_epoch(0);
  if (has_role<Recovering>()) {
    LOG_WARNING("replay through epoch_start of epoch {} timed out", get_log()->get_epoch_start().epoch);
  }
  end_lease();
}

void Candidacy::start_election() {
  role_ = Candidate{};
  ++attempt_count_;
  // The pre-vote remains for the other nodes, whose notices are delayed, and after a failed attempt.
  const bool is_successor = failure_count_ == 0 && state_.get_resolver() && is_standby();
  set_announced_epoch(lease_.acquire_lease(*this, is_successor));
  if (announced_epoch_ != 0) role_timer_->start(kAnnouncementTimeout);
}

void Candidacy::set_announced_epoch(std::uint64_t epoch) {
  if (std::exchange(announced_epoch_, epoch) == epoch) return;
  early_requests_.clear();
  handlers_.handle_leadership_change();
}

void Candidacy::submit_request(PendingRequest&& pending) {
  if (CommitPipeline* pipeline = get_pipeline()) return pipeline->submit_request(std::move(pending));
  if (announced_epoch_ != 0) early_requests_.push_back(std::move(pending));
}

void Candidacy::handle_lease_acquired(FencedLog& log) {
  const RecordHeader& epoch_start = log.get_epoch_start();
  LOG_INFO("acquired the lease of epoch {}", epoch_start.epoch);
  CHECK(has_role<Candidate>());
  role_ = Recovering{&log};
  if (state_.may_lag(epoch_start.index - 1)) state_.follow_tail();
  count_probe(state_.get_resolver() ? "takeover_by_standby" : "takeover_without_standby");
  role_timer_->cancel();
  update_following();
}

void Candidacy::serve_if_recovered() {
  if (!has_role<Recovering>()) return;
  FencedLog& log = *get_log();
  if (state_.has_deferred_records() && log.get_commit_point().index != 0) return state_.replay_deferred_records();
  Resolver& resolver = *state_.get_resolver();
  if (resolver.get_last_replayed().index < log.get_epoch_start().index) return;
  if (resolver.get_last_replayed().epoch != log.get_epoch_start().epoch) return end_lease();
  role_timer_->cancel();
  state_.stop_following();
  role_ = Leader{
      .log = &log,
      .pipeline = std::make_unique<CommitPipeline>(loop_, log, store_.get_row_reader(), store_.get_administration(),
                                                   options_, resolver, get_commit_point(), handlers_.send_reply)};
  announced_epoch_ = log.get_epoch_start().epoch;
  handlers_.handle_leadership_change();
  if (is_epoch_start_committed()) count_lease();
  if (log.get_commit_point().index > get_commit_point().index) handle_commit(log.get_commit_point());
  for (PendingRequest& pending : std::exchange(early_requests_, {})) submit_request(std::move(pending));
}

void Candidacy::count_lease() {
  const RecordHeader& epoch_start = get_log()->get_epoch_start();
  LOG_INFO("serving as the leader of epoch {} from version {}", epoch_start.epoch, epoch_start.last_version);
  failure_count_ = 0;
  ++lease_count_;
}

void Candidacy::handle_commit(const CommitPoint& point) {
  CHECK_EQ(point.epoch, get_log()->get_epoch_start().epoch);
  const auto* leader = std::get_if<Leader>(&role_);
  if (!leader) {
    if (!role_timer_->is_pending()) role_timer_->start(kRecoveryTimeout);
    if (state_.has_deferred_records()) state_.replay_deferred_records();
    return;
  }
  if (!is_epoch_start_committed()) count_lease();
  state_.advance_commit_point(point);
  leader->pipeline->handle_commit();
  if (state_.get_resolver()->has_replaced_system_rows()) hand_over_lease("");
  if (leader->successor && !leader->pipeline->has_batches_in_flight()) role_timer_->start(Duration::zero());
}

void Candidacy::handle_confirmation(std::uint64_t round) {
  if (CommitPipeline* pipeline = get_pipeline()) pipeline->handle_confirmation(round);
}

void Candidacy::hand_over_lease(std::string successor) {
  auto* leader = std::get_if<Leader>(&role_);
  if (!leader || leader->successor) return;
  count_probe("handover");
  LOG_INFO("handing epoch {} over to {}", announced_epoch_, successor.empty() ? "any node" : successor);
  leader->successor = std::move(successor);
  defer_election(kHandoverDeferral);
  leader->pipeline->stop_batches();
  role_timer_->start(leader->pipeline->has_batches_in_flight() ? kHandoverTimeout : Duration::zero());
}

bool Candidacy::is_handing_over() const { return has_role<Leader>() && std::get<Leader>(role_).successor; }

void Candidacy::defer_election(Duration delay) {
  deferred_until_ = std::max(deferred_until_, loop_.get_time() + delay);
  if (has_role<Follower>()) schedule_election();
}

void Candidacy::withdraw_candidacy() {
  is_withdrawn_ = true;
  if (!has_role<Leader>()) end_lease();
}

void Candidacy::handle_lease_end() {
  ++failure_count_;
  end_lease();
}

void Candidacy::end_lease() {
  const bool was_leader = has_role<Leader>();
  const std::string successor = was_leader ? std::get<Leader>(role_).successor.value_or("") : "";
  role_ = Follower{};
  lease_.release_lease(successor);
  if (was_leader) state_.roll_back();
  if (state_.has_deferred_records()) state_.discard_state();
  set_announced_epoch(0);
  update_following();
  schedule_election();
}

void Candidacy::describe_replay(proto::PeerReport& report) const {
  if (!state_.get_resolver() || has_role<Leader>()) return;
  report.set_conflict_floor(get_conflict_floor());
  report.set_is_lagging(state_.is_lagging());
}

void Candidacy::describe_candidacy(proto::NodeStatus& status) const {
  const char* idle_role = is_standby() ? "standby" : "follower";
  const bool is_leader = has_role<Leader>() && is_epoch_start_committed();
  status.set_role(is_leader ? "leader" : get_log() ? "recovering" : idle_role);
  // A deposed leader may already route to its successor, and must not claim the successor's epoch.
  if (is_leader) status.set_epoch(announced_epoch_);
  for (const std::string& address : lease_.get_view().standbys) status.add_standbys(address);
  auto& counters = *status.mutable_counters();
  counters["election_attempts_total"] = attempt_count_;
  counters["elections_won_total"] = lease_count_;
  if (Resolver* resolver = state_.get_resolver()) {
    counters["conflict_index_bytes"] = resolver->get_conflict_index().get_memory_bytes();
    counters["conflict_floor_version"] = resolver->get_conflict_index().get_floor();
    counters["cached_clients"] = resolver->get_client_cache().count_entries();
  }
  if (const CommitPipeline* pipeline = get_pipeline()) {
    pipeline->describe_pipeline(status);
    encode_point(get_commit_point(), *status.mutable_known_point());
  }
}

}  // namespace tillerkv
