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
constexpr Duration kHandoverDeferral = 300ms;
// A standby or a deposed leader keeps its state this long, since a new leader may name it as a standby.
constexpr Duration kDemotionDelay = 2s;
// A standby lags if it is behind by this many times replay_tail_bytes. See journal/standby-lag.md.
constexpr double kMaxLagRatio = 4;
constexpr double kRecordSampleCount = 64;

}  // namespace

Candidacy::Candidacy(EventLoop& loop, EventLoop& index_loop, std::string address, Store& store,
                     const LeaderOptions& options, Handlers handlers)
    : loop_(loop),
      index_loop_(index_loop),
      address_(std::move(address)),
      store_(store),
      options_(options),
      handlers_(std::move(handlers)),
      state_timer_(loop.create_timer([this] { handle_state_timer(); })),
      demotion_timer_(loop.create_timer([this] {
        if (state_ == State::idle) {
          stop_following();
          discard_resolver();
        }
        update_following();
      })) {}

void Candidacy::handle_view_change() {
  update_following();
  if (!store_.get_lease_view().is_vacant) failure_count_ = 0;
  if (state_ == State::idle) schedule_election();
}

void Candidacy::update_following() {
  const bool is_standby = contains_name(store_.get_lease_view().standbys, address_) && !is_withdrawn_;
  if (pipeline_ || is_standby || state_ == State::recovering) {
    demotion_timer_->cancel();
    if (pipeline_ || std::exchange(is_following_, true)) return;
    store_.follow_log(resolver_ ? commit_point_.index + 1 : 0, options_.replay_tail_bytes);
  } else if ((is_following_ || resolver_) && !demotion_timer_->is_pending()) {
    demotion_timer_->start(kDemotionDelay);
  }
}

bool Candidacy::is_lagging(std::uint64_t index) const {
  if (!resolver_ || index <= resolver_->get_last_replayed().index) return false;
  const auto record_count = static_cast<double>(index - resolver_->get_last_replayed().index);
  return record_count * mean_record_bytes_ > kMaxLagRatio * static_cast<double>(options_.replay_tail_bytes);
}

Duration Candidacy::draw_election_delay() {
  const std::vector<std::string>& standbys = store_.get_lease_view().standbys;
  const auto rank =
      is_lagging(store_.get_commit_point().index) ? standbys.end() : std::ranges::find(standbys, address_);
  Duration delay = kRankDelay * (rank - standbys.begin());
  if (rank == standbys.end()) delay += loop_.draw_jitter(kFollowerJitter);
  if (failure_count_ > 0) {
    const Duration backoff = kMinRetryDelay * (1 << std::min(failure_count_ - 1, kMaxRetryDoublings));
    delay += backoff / 2 + loop_.draw_jitter(backoff);
  }
  return std::max(delay, deferred_until_ - loop_.get_time());
}

void Candidacy::schedule_election() {
  if (is_withdrawn_ || !store_.get_lease_view().is_vacant) return state_timer_->cancel();
  state_timer_->start(draw_election_delay());
}

void Candidacy::handle_state_timer() {
  if (state_ == State::idle) return start_election();
  if (state_ == State::electing) return set_announced_epoch(0);
  if (state_ == State::recovering) LOG_WARNING("replay through epoch_start of epoch {} timed out", epoch_start_.epoch);
  end_lease(std::exchange(successor_, {}));
}

void Candidacy::start_election() {
  state_ = State::electing;
  ++attempt_count_;
  // The pre-vote remains for the other nodes, whose notices are delayed, and after a failed attempt.
  const bool is_successor =
      failure_count_ == 0 && resolver_ && contains_name(store_.get_lease_view().standbys, address_);
  set_announced_epoch(store_.acquire_lease(is_successor));
  if (announced_epoch_ != 0) state_timer_->start(kAnnouncementTimeout);
}

void Candidacy::set_announced_epoch(std::uint64_t epoch) {
  if (std::exchange(announced_epoch_, epoch) == epoch) return;
  early_requests_.clear();
  handlers_.handle_leadership_change();
}

void Candidacy::submit_request(PendingRequest&& pending) {
  if (pipeline_) return pipeline_->submit_request(std::move(pending));
  if (announced_epoch_ != 0) early_requests_.push_back(std::move(pending));
}

void Candidacy::handle_lease_acquired(const RecordHeader& epoch_start) {
  LOG_INFO("acquired the lease of epoch {}", epoch_start.epoch);
  state_ = State::recovering;
  epoch_start_ = epoch_start;
  if (is_lagging(epoch_start.index - 1)) {
    count_probe("takeover_by_lagging_standby");
    LOG_WARNING("replay is at index {} of {}; skipping to the tail of the log, without the conflict history",
                resolver_->get_last_replayed().index, epoch_start.index);
    stop_following();
    discard_resolver();
  }
  count_probe(resolver_ ? "takeover_by_standby" : "takeover_without_standby");
  state_timer_->cancel();
  update_following();
}

void Candidacy::handle_log_gap(const RecordHeader& base) {
  discard_resolver();
  resolver_ = std::make_unique<Resolver>(options_, base, make_executor(index_loop_));
  commit_point_ = base.get_point();
  preloader_.emplace(loop_, store_, options_, *resolver_, base.get_point(),
                     [this] { return is_following_ && store_.get_commit_point().index > commit_point_.index; });
  serve_if_recovered();
}

void Candidacy::handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) {
  for (const LogRecordPtr& record : records) {
    resolver_->replay_record(*record, is_committed);
    if (is_committed) commit_point_ = record->get_header().get_point();
    mean_record_bytes_ += (static_cast<double>(record->get_bytes().size()) - mean_record_bytes_) / kRecordSampleCount;
  }
  advance_index_backlog();
  serve_if_recovered();
}

void Candidacy::advance_index_backlog() {
  if (!resolver_ || !resolver_->get_conflict_index().has_backlog()) return;
  resolver_->get_conflict_index().advance_backlog();
  backlog_timer_->start(Duration::zero());
}

void Candidacy::serve_if_recovered() {
  if (state_ != State::recovering || !resolver_ || resolver_->get_last_replayed().index < epoch_start_.index) return;
  if (resolver_->get_last_replayed().epoch != epoch_start_.epoch) return end_lease("");
  state_ = State::serving;
  state_timer_->cancel();
  stop_following();
  pipeline_ =
      std::make_unique<CommitPipeline>(loop_, store_, options_, *resolver_, commit_point_, handlers_.send_reply);
  announced_epoch_ = epoch_start_.epoch;
  handlers_.handle_leadership_change();
  if (is_epoch_start_committed()) count_lease();
  if (store_commit_point_.index > commit_point_.index) handle_commit(store_commit_point_);
  for (PendingRequest& pending : std::exchange(early_requests_, {})) pipeline_->submit_request(std::move(pending));
}

void Candidacy::count_lease() {
  LOG_INFO("serving as the leader of epoch {} from version {}", epoch_start_.epoch, epoch_start_.last_version);
  failure_count_ = 0;
  ++lease_count_;
}

void Candidacy::handle_commit(const CommitPoint& point) {
  if (!pipeline_) {
    store_commit_point_ = point;
    if (!state_timer_->is_pending()) state_timer_->start(kRecoveryTimeout);
    return;
  }
  if (!is_epoch_start_committed()) count_lease();
  commit_point_.advance_to(point);
  pipeline_->handle_commit(point);
  if (state_ == State::handing_over && !pipeline_->has_batches_in_flight()) state_timer_->start(Duration::zero());
}

void Candidacy::hand_over_lease(std::string successor) {
  if (state_ != State::serving) return;
  count_probe("handover");
  LOG_INFO("handing epoch {} over to {}", epoch_start_.epoch, successor.empty() ? "any node" : successor);
  state_ = State::handing_over;
  successor_ = std::move(successor);
  deferred_until_ = loop_.get_time() + kHandoverDeferral;
  pipeline_->stop_batches();
  state_timer_->start(pipeline_->has_batches_in_flight() ? kHandoverTimeout : Duration::zero());
}

void Candidacy::withdraw_candidacy() {
  is_withdrawn_ = true;
  if (!pipeline_) end_lease("");
}

void Candidacy::handle_lease_end() {
  ++failure_count_;
  end_lease("");
}

void Candidacy::end_lease(const std::string& successor) {
  store_.release_lease(successor);
  state_ = State::idle;
  if (pipeline_) {
    pipeline_.reset();
    resolver_->roll_back(commit_point_);
  }
  set_announced_epoch(0);
  update_following();
  schedule_election();
}

void Candidacy::stop_following() {
  store_.stop_following();
  is_following_ = false;
}

void Candidacy::discard_resolver() {
  preloader_.reset();
  index_loop_.post([resolver = std::move(resolver_)] {});
}

void Candidacy::describe_replay(proto::PeerReport& report) const {
  if (!resolver_ || pipeline_) return;
  report.set_conflict_floor(get_conflict_floor());
  report.set_is_lagging(is_lagging(store_.get_commit_point().index));
}

void Candidacy::describe_candidacy(proto::NodeStatus& status) const {
  const LeaseView& view = store_.get_lease_view();
  const char* idle_role = contains_name(view.standbys, address_) ? "standby" : "follower";
  const bool is_leader = pipeline_ && is_epoch_start_committed();
  status.set_role(is_leader ? "leader" : pipeline_ || state_ == State::recovering ? "recovering" : idle_role);
  // A deposed leader may already route to its successor, and must not claim the successor's epoch.
  if (is_leader) status.set_epoch(epoch_start_.epoch);
  for (const std::string& address : view.standbys) status.add_standbys(address);
  auto& counters = *status.mutable_counters();
  counters["election_attempts_total"] = attempt_count_;
  counters["elections_won_total"] = lease_count_;
  if (resolver_) {
    counters["conflict_index_bytes"] = resolver_->get_conflict_index().get_memory_bytes();
    counters["conflict_floor_version"] = resolver_->get_conflict_index().get_floor();
    counters["cached_clients"] = resolver_->get_client_cache().count_entries();
  }
  if (pipeline_) pipeline_->describe_pipeline(status);
}

}  // namespace tillerkv
