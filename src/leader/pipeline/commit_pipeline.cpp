#include "leader/pipeline/commit_pipeline.h"

#include <ranges>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "leader/pipeline/restore.h"
#include "protocol/restore_state.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

constexpr Duration kThrottlePollInterval = 2ms;
// Credits normally keep the queue far shorter; it grows when requests time out on their nodes during a long stall.
constexpr std::size_t kQueueLimitPerCredit = 4;
constexpr std::size_t kMinQueueCount = 1024;
constexpr std::size_t kMinQueueBytes = std::size_t{256} << 20;
constexpr Duration kOverloadRetryDelay = 20ms;
constexpr Duration kHistoryTimeInterval = 500ms;
constexpr std::size_t kFullBatchFactor = 4;
// Requests that miss the client cache add no bytes to a batch, so max_batch_bytes does not bound their time.
constexpr std::size_t kMaxRequestsPerBatch = 1024;
constexpr std::size_t kMaxMembershipRequestCount = 64;
// Nor does it bound the time of old snapshots and of cleared ranges.
constexpr int kMaxConflictStepsPerBatch = 4;

// Outside a session, a validation needs no client row, and so never waits behind commits.
bool is_plain_validation(const RequestView& request) {
  return request.kind == Request::VALIDATE && request.generation == 0;
}

// A promotion must follow every replayed commit in the log, so it needs an empty batch, as a publication does.
bool precedes_batch(const proto::AdminRequest& request) {
  return is_membership_request(request) || request.restore().step() == proto::AdminRequest::Restore::PROMOTE;
}

// The holder may not yet know of the lease's end. An error would instead make it search for other paths.
PendingReply make_renewal_reply(const RequestView& request, const LeaseTable& leases) {
  PendingReply reply{.id = request.id};
  if (leases.is_loaded() && leases.has_live_token(request.ownership->token())) return reply;
  proto::OwnerLeaseRow row;
  row.set_token(request.ownership->token());
  reply.other_fields = std::make_unique<proto::CommitReply>();
  reply.other_fields->set_lease_row(row.SerializeAsString());
  return reply;
}

}  // namespace

CommitPipeline::CommitPipeline(EventLoop& loop, FencedLog& log, RowReader& rows, Administration& administration,
                               const LeaderOptions& options, Resolver& resolver, const CommitPoint& commit_point,
                               ReplySender send_reply)
    : loop_(loop),
      log_(log),
      administration_(administration),
      options_(options),
      resolver_(resolver),
      send_reply_(std::move(send_reply)),
      commit_point_(commit_point),
      history_origin_(loop.get_time() - std::chrono::milliseconds(resolver.get_last_replayed().history_time_ms)),
      loader_(loop, rows, resolver, commit_point_, [this] { schedule_batch(); }),
      lease_loader_(loop, rows, resolver, commit_point,
                    [this] {
                      std::vector<PendingRequest> requests = std::exchange(lease_table_requests_, {});
                      release_checked_requests(requests);
                    }),
      batch_timer_(loop.create_timer([this] { form_batches(); })),
      history_timer_(loop.create_timer([this] { advance_history_time(); })) {
  history_timer_->start(kHistoryTimeInterval);
  resolver.set_session_floors(administration.get_restore_state());
  complete_version_advance(administration.get_restore_state(), resolver);
  const RecordHeader& epoch_start = resolver.get_last_replayed();
  // A reply that changes nothing may repeat an outcome in the adopted records.
  if (commit_point.index < epoch_start.index && is_safeguard_enabled("await_epoch_start")) {
    batches_.push_back({.last_version = epoch_start.last_version, .append_time = loop.get_time()});
  }
  // Otherwise even the newest snapshot would conflict with the rolled-back writes.
  needs_batch_ = resolver.has_unsealed_versions();
  // The previous leader may have ended between a publication and its system rows.
  Version recorded_version = 0;
  if (needs_batch_ || !administration.encode_publications(recorded_version).empty()) schedule_batch();
}

void CommitPipeline::advance_history_time() {
  if (is_stopped_) return;
  history_timer_->start(kHistoryTimeInterval);
  if (!log_.needs_history_time()) return;
  needs_batch_ = true;
  schedule_batch();
}

void CommitPipeline::advance_contact_clock(const ContactClock::Step& step) {
  lease_expiry_.advance_clock(step);
  if (lease_expiry_.has_expired_leases()) schedule_batch();
}

void CommitPipeline::update_restore_refusal() {
  const RestoreState state = administration_.get_restore_state();
  restore_refusal_ = state.refuses_commits() ? std::optional(state.make_refusal()) : std::nullopt;
}

void CommitPipeline::record_publications() {
  // The import that replaces the system rows would undo these.
  if (resolver_.find_blocked_system_rows()) return;
  resolver_.add_system_mutations(administration_.encode_publications(recorded_publication_version_));
  // An importer publishes only after a reply that shows all parts as staged, which waits for this batch.
  resolver_.add_system_mutations(administration_.encode_staged_jobs(recorded_staged_job_ids_));
}

void CommitPipeline::end_expired_leases() {
  // The import that replaces those rows would undo the end.
  if (resolver_.find_blocked_system_rows()) return;
  while (resolver_.get_batch_bytes() < options_.max_batch_bytes) {
    const std::optional<std::uint64_t> lease_id = lease_expiry_.take_expired_lease();
    if (!lease_id) return;
    const LeaseTable::Lease& lease = *resolver_.get_leases().find_lease(*lease_id);
    count_probe("owner_lease_expired");
    LOG_INFO("owner lease {}, named {}, has expired with {} sessions", *lease_id, quote_key(lease.row.name()),
             lease.session_count);
    ++expired_lease_count_;
    resolver_.end_lease(*lease_id);
  }
}

bool CommitPipeline::try_handle_at_once(PendingRequest& pending) {
  const RequestView& request = *pending.request;
  if (request.kind == Request::RENEW_LEASE && request.id == 0) {
    lease_expiry_.repeat_renewal(request.ownership->token());
    return true;
  }
  if (request.kind == Request::RENEW_LEASE) {
    lease_expiry_.renew_lease(request.ownership->token(), loop_.get_time(), request.ownership->send_time_us());
    // The client looks for other paths only while it gets no reply, so a deposed leader must send none.
    validations_.emplace_back(log_.confirm_lease(),
                              HeldReply{pending.origin, make_renewal_reply(request, resolver_.get_leases())});
    return true;
  }
  if (is_plain_validation(request) && !read_checks_.should_hold_request(pending)) {
    validate_reads(pending);
  } else if (request.admin != nullptr && precedes_batch(*request.admin) &&
             membership_requests_.size() < kMaxMembershipRequestCount) {
    membership_requests_.push_back(std::move(pending));
    schedule_batch();
  } else {
    return false;
  }
  ++request_count_;
  return true;
}

void CommitPipeline::submit_request(PendingRequest&& pending) {
  if (!pending.is_commit && try_handle_at_once(pending)) return;
  ++request_count_;
  const bool is_validation = !pending.is_commit && is_plain_validation(*pending.request);
  const auto exceeds_limits = [this](std::size_t factor) {
    return waiting_count_ >= factor * std::max(kMinQueueCount, kQueueLimitPerCredit * options_.total_credit_count) ||
           waiting_bytes_ >= factor * std::max(kMinQueueBytes, kQueueLimitPerCredit * options_.total_credit_bytes);
  };
  // A caller who must learn an outcome cannot give up, so new work is refused long before such a request.
  if (exceeds_limits(1) &&
      (exceeds_limits(2) || !(pending.request->kind == Request::GET_OUTCOME || pending.request->is_repeated))) {
    count_probe("leader_queue_full");
    return refuse_request(pending, kOverloadRetryDelay);
  }
  if (fair_queue_.should_refuse_request(pending)) return refuse_request(pending, FairQueue::kMaxExpensiveBacklog / 2);
  if (is_latency_sample(request_count_)) pending.arrival_time = loop_.get_time();
  ++waiting_count_;
  waiting_bytes_ += pending.byte_count;
  if (is_validation) return read_checks_.hold_request(std::move(pending));
  const bool fits_next_batch = waiting_bytes_ < options_.max_batch_bytes;
  if (!activations_.try_hold_request(pending)) fair_queue_.add_request(std::move(pending), fits_next_batch);
  schedule_batch();
}

void CommitPipeline::refuse_request(const PendingRequest& pending, Duration retry_delay) {
  proto::CommitReply reply;
  encode_error(
      format_error(ErrorCode::overloaded, "the leader holds {} requests of {} bytes", waiting_count_, waiting_bytes_),
      *reply.mutable_error());
  reply.mutable_error()->set_retry_delay_ms(to_milliseconds(retry_delay));
  HeldReply held{pending.origin, make_pending_reply(*pending.request, reply)};
  release_reply(held);
}

void CommitPipeline::release_checked_requests(std::vector<PendingRequest>& requests) {
  for (PendingRequest& pending : std::views::reverse(requests)) {
    if (!is_plain_validation(*pending.request)) {
      queue_.push_front(std::move(pending));
      schedule_batch();
    } else if (read_checks_.should_hold_request(pending)) {
      read_checks_.hold_request(std::move(pending));
    } else {
      --waiting_count_;
      waiting_bytes_ -= pending.byte_count;
      validate_reads(pending);
    }
  }
}

void CommitPipeline::validate_reads(const PendingRequest& pending) {
  const std::uint64_t round = log_.confirm_lease();
  proto::CommitReply reply;
  if (pending.request->reservation_token != 0) update_reservations(pending, reply);
  if (const RestoreState restore = administration_.get_restore_state(); restore.refuses_commits()) {
    encode_error(restore.make_refusal(), *reply.mutable_error());
  } else if (resolver_.check_reads(*pending.request, reply)) {
    reply.set_version(resolver_.get_committed_version());
    if (pending.request->needs_history) administration_.describe_history(*reply.mutable_history());
  }
  validations_.emplace_back(round, HeldReply{pending.origin, make_pending_reply(*pending.request, reply)});
  if (!is_safeguard_enabled("read_only_confirmation")) {
    validations_.back().round = 0;
    schedule_batch();
  }
}

void CommitPipeline::schedule_batch() {
  if (!batch_timer_->is_pending()) batch_timer_->start(Duration::zero());
}

void CommitPipeline::form_batches() {
  if (!is_safeguard_enabled("read_only_confirmation")) handle_confirmation(0);
  ConflictIndex& index = resolver_.get_conflict_index();
  // Later commits wait for the writes of a large one, while the loop renews the lease and replicates that commit.
  if (index.has_backlog()) {
    count_probe("writes_indexed_in_steps");
    index.advance_backlog();
    return schedule_batch();
  }
  for (bool has_more = true; has_more && can_form_batch();) {
    // Empty batches are not throttled: they commit membership changes, and let the moves end that relieve a replica.
    if (log_.is_throttled()) {
      count_probe("commits_throttled");
      ++throttle_count_;
      batch_timer_->start(kThrottlePollInterval);
      has_more = false;
    }
    std::vector<HeldReply> replies;
    replies.reserve(std::min(queue_.size(), kMaxRequestsPerBatch));
    for (; !membership_requests_.empty(); membership_requests_.pop_front()) {
      const auto& pending = membership_requests_.front();
      proto::CommitReply reply;
      pending.request->admin->has_import_step() ? execute_import_step(*pending.request, reply)
                                                : execute_admin(*pending.request, reply);
      replies.emplace_back(pending.origin, make_pending_reply(*pending.request, reply));
    }
    resolver_.set_blocked_ranges(administration_.get_blocked_ranges());
    update_restore_refusal();
    record_publications();
    end_expired_leases();
    batch_start_time_ = loop_.get_time();
    activations_.start_batch(batch_start_time_);
    fair_queue_.start_batch(batch_start_time_, count_available_bytes());
    const conflict::Work work_limit =
        index.get_total_work() + kMaxConflictStepsPerBatch * (options_.conflict_step_duration / 1ns);
    for (std::size_t count = 0;
         has_more && count < kMaxRequestsPerBatch && resolver_.get_batch_bytes() < options_.max_batch_bytes; ++count) {
      has_more = decide_next_request(replies);
      if (index.has_backlog() || index.get_total_work() >= work_limit) break;
    }
    decided_requests_.clear();

    if (std::exchange(needs_batch_, false) || resolver_.get_batch_bytes() > 0) {
      const Instant now = loop_.get_time();
      const std::uint64_t history_time_ms = to_milliseconds(now - history_origin_);
      const Resolver::Batch batch = resolver_.seal_batch(history_time_ms);
      log_.append_batch(batch.entries, batch.last_version, history_time_ms);
      batches_.push_back({batch.last_version, std::move(replies), now, batch.entries.size()});
      in_flight_bytes_ += batch.entries.size();
      ++batch_count_;
    } else if (!batches_.empty()) {
      // These replies changed nothing, but may repeat outcomes that are still in flight.
      std::ranges::move(replies, std::back_inserter(batches_.back().replies));
    } else {
      for (HeldReply& held : replies) release_reply(held);
    }
    if (const auto time = fair_queue_.get_release_time()) fair_queue_timer_->start(*time - batch_start_time_);
    has_more |= fair_queue_.waits_for_log() && batches_.empty();
    // The next batch forms in the next iteration, after this one and the loader's reads were written to the sockets.
    if (has_more || activations_.needs_next_batch()) return schedule_batch();
  }
  was_backlog_full_ = log_.is_backlog_full();
}

bool CommitPipeline::can_form_batch() const {
  // More batches in flight than the log can sync only make each batch smaller, unless they are full anyway.
  const bool is_full = waiting_bytes_ >= options_.max_batch_bytes;
  const std::size_t limit = std::min(options_.max_batches_in_flight, append_window_.get_batch_limit());
  const std::size_t full_limit = kFullBatchFactor * std::min(limit, AppendWindow::kMinBatchCount);
  return !is_stopped_ && !log_.is_backlog_full() && batches_.size() < (is_full ? std::max(limit, full_limit) : limit);
}

std::int64_t CommitPipeline::count_available_bytes() const {
  const std::size_t limit = std::max(options_.max_batch_bytes / 2, recently_committed_.get_sum());
  return static_cast<std::int64_t>(limit) - static_cast<std::int64_t>(in_flight_bytes_);
}

bool CommitPipeline::decide_next_request(std::vector<HeldReply>& replies) {
  if (auto client = loaded_request_count_ == 0 ? loader_.take_loaded_client() : std::nullopt) {
    resolver_.add_client_row(client->client_id, {client->row, client->write_version});
    std::vector<PendingRequest> requests = std::exchange(client->requests, {});
    queue_.insert(queue_.begin(), std::move_iterator(requests.begin()), std::move_iterator(requests.end()));
    loaded_request_count_ = requests.size();
    loaded_client_ = std::move(*client);
  }
  fair_queue_.release_requests();
  if (loaded_request_count_ == 0) activations_.release_requests(queue_);
  if (queue_.empty()) return false;
  if (loaded_request_count_ > 0) --loaded_request_count_;
  prefetcher_.prefetch_requests();
  PendingRequest pending = std::move(queue_.front());
  queue_.pop_front();
  const RequestView& request = *pending.request;
  const bool needs_resolver = request.kind != Request::ADMIN && !restore_refusal_;
  if (needs_resolver && try_hold_request(pending)) return true;
  const bool is_plain = needs_resolver && request.reservation_token == 0 && !pending.has_bypassed_reservation &&
                        !find_loaded_outcomes(request);
  if (const Version version = is_plain ? resolver_.try_commit_plainly(request) : 0) {
    ++commit_count_;
    replies.emplace_back(pending.origin, PendingReply{.id = request.id, .version = version});
  } else if (!decide_request(pending, replies)) {
    return true;
  }
  if (pending.arrival_time != Instant()) queue_latency_.add_duration(loop_.get_time() - pending.arrival_time);
  --waiting_count_;
  waiting_bytes_ -= pending.byte_count;
  decided_requests_.push_back(std::move(pending.request));
  return true;
}

Resolver::LoadedOutcomes* CommitPipeline::find_loaded_outcomes(const RequestView& request) {
  return loaded_client_.outcomes && request.client_id == loaded_client_.client_id ? &*loaded_client_.outcomes : nullptr;
}

bool CommitPipeline::decide_request(PendingRequest& pending, std::vector<HeldReply>& replies) {
  const RequestView& request = *pending.request;
  const Version previous_version = resolver_.get_assigned_version();
  proto::CommitReply reply;
  if (request.kind == Request::ADMIN) {
    execute_admin(request, reply);
    update_restore_refusal();
  } else if (restore_refusal_) {
    encode_error(*restore_refusal_, *reply.mutable_error());
  } else if (auto missing = resolver_.decide_request(request, find_loaded_outcomes(request), reply)) {
    missing->is_lease_table ? lease_table_requests_.push_back(std::move(pending))
                            : loader_.load_client(std::move(pending), *missing);
    return false;
  }
  if (resolver_.get_assigned_version() == previous_version) fair_queue_.refund_request(pending);
  // Also for a rejection, which a deposed leader would derive from obsolete leases.
  needs_batch_ |= request.concerns_owner_lease();
  if (request.kind == Request::OPEN_LEASE) lease_expiry_.renew_lease(request.ownership->token(), loop_.get_time());

  if (request.kind == Request::COMMIT) count_outcome(reply);
  if (request.reservation_token != 0 || pending.has_bypassed_reservation) update_reservations(pending, reply);
  if (request.kind == Request::VALIDATE && !reply.has_error()) {
    validate_reads(pending);
  } else {
    replies.emplace_back(pending.origin, make_pending_reply(request, reply));
  }
  return true;
}

// A request first joins the earlier ones of its client ID, wherever they wait, so that a session's commits keep their
// order.
bool CommitPipeline::try_hold_request(PendingRequest& pending) {
  reservations_.set_next_version(commit_point_.version + 1);
  if (!reservations_.is_empty() && reservations_.try_hold_successor(pending, batch_start_time_)) {
    expire_reservations();
    return true;
  }
  if (!read_checks_.holds_client(pending.request->client_id)) {
    if (loader_.try_hold_request(pending)) return true;
    if (!reservations_.is_empty() && reservations_.try_hold_request(pending, batch_start_time_)) {
      expire_reservations();
      return true;
    }
  }
  if (!read_checks_.should_hold_request(pending)) return false;
  read_checks_.hold_request(std::move(pending));
  return true;
}

void CommitPipeline::execute_admin(const RequestView& request, proto::CommitReply& reply) {
  // A publication or a promotion needs an empty batch, which only membership_requests_ find.
  const bool is_late_promotion =
      request.admin->has_restore() && precedes_batch(*request.admin) && resolver_.get_batch_bytes() > 0;
  if (request.admin->has_import_step() || is_late_promotion) {
    return encode_error(
        format_error(ErrorCode::overloaded, "the leader holds {} administrative requests", kMaxMembershipRequestCount),
        *reply.mutable_error());
  }
  const Result<void> result =
      request.admin->has_restore()
          ? execute_restore_step(request, administration_.get_restore_state(), loader_.is_loading(), resolver_,
                                 archive_replay_,
                                 std::bind_front(&Administration::append_restore_state, &administration_))
          : administration_.execute_command(request.admin->SerializeAsString());
  const RestoreState state = administration_.get_restore_state();
  resolver_.set_session_floors(state);
  if (request.admin->has_restore()) *reply.mutable_restore_state() = encode_restore_state(state);
  if (!result) encode_error(result.error(), *reply.mutable_error());
  // Also for a rejection, which a deposed leader would derive from an obsolete topology.
  needs_batch_ = true;
}

void CommitPipeline::execute_import_step(const RequestView& request, proto::CommitReply& reply) {
  const auto seal_publication = [this](std::string_view job_name, const KeyRange& range) {
    resolver_.publish_range(job_name, range);
    archive_replay_.handle_publication();
    const Instant now = loop_.get_time();
    const std::uint64_t history_time_ms = to_milliseconds(now - history_origin_);
    const Resolver::Batch batch = resolver_.seal_batch(history_time_ms);
    batches_.push_back({.last_version = batch.last_version, .append_time = now});
    return PublicationBatch{batch.entries, batch.last_version, history_time_ms};
  };
  Result<void> result = archive_replay_.check_import_step(*request.admin, administration_.get_restore_state());
  if (result) {
    result = administration_.execute_import_step(request.admin->import_step(), seal_publication,
                                                 *reply.mutable_import_state());
    archive_replay_.handle_import_job(reply.import_state().job(), administration_.get_restore_state());
  }
  if (!result) encode_error(result.error(), *reply.mutable_error());
  // A writer's reports must not advance the version of an idle cluster.
  needs_batch_ |= !request.admin->import_step().has_archive_report();
}

void CommitPipeline::update_reservations(const PendingRequest& pending, proto::CommitReply& reply) {
  reservations_.handle_decision(pending, reply, loop_.get_time());
  expire_reservations();
}

void CommitPipeline::end_orphaned_reservations(absl::FunctionRef<bool(OriginId)> is_connected) {
  if (reservations_.is_empty()) return;
  reservations_.end_orphaned_reservations(is_connected, loop_.get_time());
  expire_reservations();
}

void CommitPipeline::expire_reservations() {
  for (const auto& [pending, retry_delay] : reservations_.take_refusals()) {
    --waiting_count_;
    waiting_bytes_ -= pending.byte_count;
    refuse_request(pending, std::max(retry_delay, kOverloadRetryDelay));
  }
  const Instant now = loop_.get_time();
  if (const auto expiry_time = reservations_.expire_reservations(now)) reservation_timer_->start(*expiry_time - now);
  if (!queue_.empty()) schedule_batch();
}

void CommitPipeline::count_outcome(const proto::CommitReply& reply) {
  ++(reply.has_error() ? rejection_counts_[static_cast<ErrorCode>(reply.error().code())] : commit_count_);
  if (reply.has_conflict_range()) hot_keys_.count_conflict(reply.conflict_range());
}

void CommitPipeline::handle_commit() {
  resolver_.set_committed_version(commit_point_.version);
  while (!batches_.empty() && batches_.front().last_version <= commit_point_.version) {
    const Instant now = loop_.get_time();
    replication_latency_.add_duration(now - batches_.front().append_time);
    append_window_.add_sample(now - batches_.front().append_time, now);
    for (HeldReply& held : batches_.front().replies) release_reply(held);
    committed_bytes_ += batches_.front().bytes;
    in_flight_bytes_ -= batches_.front().bytes;
    recently_committed_.add_bytes(batches_.front().bytes, now);
    batches_.pop_front();
  }
  loader_.schedule_reads();
  if (waiting_count_ > 0 || needs_batch_ || !membership_requests_.empty() || lease_expiry_.has_expired_leases())
    schedule_batch();
}

void CommitPipeline::handle_confirmation(std::uint64_t round) {
  if (std::exchange(was_backlog_full_, false)) schedule_batch();
  while (!validations_.empty() && validations_.front().round <= round) {
    HeldReply& held = validations_.front().held;
    if (held.reply.version <= commit_point_.version) {
      release_reply(held);
    } else {
      count_probe("validation_waits_for_conflicting_write");
      const auto batch = std::ranges::lower_bound(batches_, held.reply.version, {}, &Batch::last_version);
      CHECK(batch != batches_.end());
      batch->replies.push_back(std::move(held));
    }
    validations_.pop_front();
  }
}

void CommitPipeline::release_reply(HeldReply& held) {
  ++reply_count_;
  held.reply.known_point = commit_point_;
  send_reply_(held.origin, held.reply);
}

void CommitPipeline::describe_pipeline(proto::NodeStatus& status) const {
  hot_keys_.describe_keys(status);
  if (status.throttle_reason().empty() && !get_unreadable_key().empty()) {
    status.set_throttle_reason("the leader cannot read the outcomes and sessions of clients from any shard replica");
  }
  queue_latency_.encode_histogram((*status.mutable_latencies())["leader_queue"]);
  replication_latency_.encode_histogram((*status.mutable_latencies())["log_replication"]);
  auto& counters = *status.mutable_counters();
  counters["leader_requests_total"] = request_count_;
  counters["leader_batches_total"] = batch_count_;
  counters["leader_commits_total"] = commit_count_;
  counters["leader_reservations_total"] = reservations_.get_grant_count();
  counters["leader_reservations_over_budget_total"] = reservations_.get_exhausted_count();
  counters["leader_throttle_waits_total"] = throttle_count_;
  counters["leader_owner_leases"] = resolver_.get_leases().get_live_ids().size();
  counters["leader_expired_owner_leases_total"] = expired_lease_count_;
  counters["leader_waiting_requests"] = waiting_count_;
  counters["leader_batches_in_flight"] = batches_.size();
  if (!administration_.get_restore_state().is_standby) {
    counters["leader_standby_lag_ms"] = 0;
  } else if (const auto& cursor = archive_replay_.get_cursor()) {
    counters["leader_standby_cursor_version"] = cursor->version();
    counters["leader_standby_lag_ms"] = std::max(loop_.get_unix_time_ms(), cursor->time_ms()) - cursor->time_ms();
  }
  for (const auto& [code, count] : rejection_counts_) {
    counters[fmt::format("leader_rejections_{}_total", get_error_name(code))] = count;
  }
}

}  // namespace tillerkv
