#include "client/ownership/lease_holder.h"

#include "client/ownership/lease_queries.h"
#include "client/session/session_pipeline.h"
#include "client/session/session_services.h"
#include "protocol/ownership_rows.h"

namespace tillerkv::client {
namespace {

constexpr Duration kFinalEndTimeout = 500ms;
constexpr Duration kWatchRetryDelay = 200ms;
constexpr Duration kCallPollInterval = 2ms;

}  // namespace

Result<void> LeaseState::check_confirmation() const {
  if (core->compute_deadline({}) < get_unconfirmed_time()) return {};
  return std::unexpected(classify_unapplied_error(format_error(
      ErrorCode::unavailable, "no renewal of lease {} was confirmed for one TTL, so it may have ended", record.id)));
}

LeaseHolder::LeaseHolder(const std::shared_ptr<ClientCore>& core, EventLoop& renewal_loop)
    : core_(*core), owner_(core), renewer_(core->get_loop(), renewal_loop, core->get_dispatcher().get_connections()) {}

Future<OwnerLease> LeaseHolder::open_lease(std::string name, LeaseOptions options, Instant deadline) {
  const std::shared_ptr<ClientCore> core = owner_.lock();
  const std::uint64_t token = core_.get_loop().draw_random() | 1;
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::OPEN_LEASE);
  request.mutable_ownership()->set_token(token);
  request.mutable_ownership()->set_name(std::move(name));
  request.mutable_ownership()->set_value(static_cast<const std::string&>(options.value));
  request.mutable_ownership()->set_ttl_ms(to_milliseconds(options.ttl));
  // The TTL starts with the decision, however long its reply takes.
  const auto confirmed_time = std::make_shared<std::atomic<Instant>>(core_.get_loop().get_time());
  renewer_.add_lease(token, options.ttl, confirmed_time);
  Result<proto::Message> reply = make_error(ErrorCode::conflict, "");
  while (!reply && reply.error().code == ErrorCode::conflict) {
    // A newer snapshot_version would let an abandoned call end its successor's lease.
    if (options.stop_token.stop_requested()) {
      reply = make_error(ErrorCode::cancelled, "open_lease was cancelled");
      break;
    }
    request.set_snapshot_version(core_.get_dispatcher().get_known_version());
    reply = co_await send_request(core, message, deadline);
  }
  if (core_.is_closed()) co_return std::unexpected(make_closed_error());
  Result<LeaseRecord> record =
      reply ? decode_lease_record(reply->commit_reply().lease_row()) : std::unexpected(reply.error());
  if (!record) {
    // A lease that the request may have opened expires.
    renewer_.remove_lease(token);
    co_return std::unexpected(std::move(record.error()));
  }
  const auto lease = std::make_shared<LeaseState>(core, token, std::move(*record),
                                                  options.renew == LeaseRenewal::manual, options.ttl, confirmed_time);
  leases_.emplace(lease->record.id, lease);
  if (lease->is_manual) renewer_.require_calls(token, lease->renew_call_count);
  lease->record.is_live ? watch_for_end(lease, reply->commit_reply().lease_row()) : handle_lease_end(lease->record.id);
  co_return OwnerLease(lease);
}

void LeaseHolder::watch_for_end(const std::shared_ptr<LeaseState>& lease, const std::string& row) {
  if (core_.is_closed() || lease->is_ended) return;
  core_.get_watches()
      .watch_value(make_numbered_key(kLeaseRowPrefix, lease->record.id), row,
                   {.timeout = Timeout::max(), .stop_token = lease->watch_source.get_token()})
      .then([this, lease, row](const Result<Version>& change) {
        if (core_.is_closed()) return;
        if (change) return handle_lease_end(lease->record.id);
        core_.get_delays().schedule_task(core_.compute_deadline(kWatchRetryDelay),
                                         [this, lease, row] { watch_for_end(lease, row); });
      });
}

Future<void> LeaseHolder::end_lease(std::uint64_t lease_id, Instant deadline) {
  const auto held = leases_.find(lease_id);
  const bool is_held = held != leases_.end();
  if (is_held) renewer_.remove_lease(held->second->token);
  proto::Message message;
  message.mutable_commit_request()->set_kind(proto::CommitRequest::END_LEASE);
  message.mutable_commit_request()->mutable_ownership()->set_lease_id(lease_id);
  const std::shared_ptr<ClientCore> core = owner_.lock();
  Result<proto::Message> reply = co_await send_request(core, std::move(message), deadline);
  // Without renewals, the lease ends even if no copy of the request has left.
  if (!reply && is_held) reply.error().is_retryable = false;
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  handle_lease_end(lease_id);
  co_return {};
}

Future<void> LeaseHolder::close_lease(std::uint64_t lease_id, Timeout timeout) {
  const std::shared_ptr<ClientCore> core = owner_.lock();
  const Instant limit = core->compute_deadline(timeout);
  if (const auto held = leases_.find(lease_id); held != leases_.end())
    renewer_.require_calls(held->second->token, nullptr);
  std::vector<std::function<bool()>> call_checks;  // Each is true while some earlier call is unfinished.
  for (const std::shared_ptr<SessionState>& session : core->get_sessions().list_sessions()) {
    if (session->entry->lease_id != lease_id) continue;
    if (session->is_cached) {
      for (const SessionPipeline::CallPointer& call : session->entry->pipeline->list_unfinished_calls()) {
        call_checks.emplace_back([call] { return call->stage != PipelineCall::Stage::returned; });
      }
    } else if (const std::optional<Instant> deadline = session->runs.get_last_deadline()) {
      call_checks.emplace_back([session, deadline] { return session->runs.has_call_due_by(*deadline); });
    }
  }
  for (const std::function<bool()>& has_unfinished_call : call_checks) {
    while (!core->is_closed() && has_unfinished_call() && core->get_loop().get_time() < limit) {
      const Promise<void> poll;
      core->get_delays().schedule_task(core->compute_deadline(kCallPollInterval), [poll] { poll.set_result({}); });
      std::ignore = co_await poll.get_future();
    }
  }
  co_return co_await end_lease(lease_id, core->compute_deadline(timeout));
}

void LeaseHolder::set_finishing_calls(bool is_finishing) {
  for (const auto& [lease_id, lease] : leases_) {
    if (lease->is_manual) renewer_.require_calls(lease->token, is_finishing ? nullptr : lease->renew_call_count);
  }
}

void LeaseHolder::end_all_leases(Task task) {
  if (leases_.empty() || core_.get_dispatcher().get_connections().get_active_id() == 0) return task();
  const auto remaining = std::make_shared<std::pair<std::size_t, Task>>(leases_.size(), std::move(task));
  for (const auto& [lease_id, lease] : std::map(leases_)) {
    end_lease(lease_id, core_.compute_deadline(kFinalEndTimeout)).then([remaining](const Result<void>& /*result*/) {
      if (--remaining->first == 0) remaining->second();
    });
  }
}

void LeaseHolder::handle_lease_end(std::uint64_t lease_id) {
  const auto held = leases_.extract(lease_id);
  if (!held) return;
  LeaseState& lease = *held.mapped();
  lease.is_ended = true;
  lease.watch_source.request_stop();
  renewer_.remove_lease(lease.token);
  core_.get_session_services().events.handle_lease_end(lease_id);
  for (const std::shared_ptr<SessionState>& session : core_.get_sessions().list_sessions()) {
    if (session->entry->lease_id == lease_id) core_.get_sessions().fence_session(session->entry);
  }
  while (!lease.end_waiters.is_empty()) lease.end_waiters.complete_oldest(core_, {});
  notify_when_unconfirmed(held.mapped());
}

void LeaseHolder::notify_when_unconfirmed(const std::shared_ptr<LeaseState>& lease) {
  if (core_.is_closed()) return;
  core_.get_delays().cancel_task(lease->confirmation_check);
  if (lease->is_ended || !lease->check_confirmation()) {
    // A waiter may wait again.
    WaiterQueue<void> waiters = std::exchange(lease->confirmation_waiters, {});
    while (!waiters.is_empty()) waiters.complete_oldest(core_, {});
  } else if (!lease->confirmation_waiters.is_empty()) {
    lease->confirmation_check = core_.get_delays().schedule_task(lease->get_unconfirmed_time(),
                                                                 [this, lease] { notify_when_unconfirmed(lease); });
  }
}

Result<void> LeaseHolder::check_confirmation(std::uint64_t lease_id) const {
  const auto held = leases_.find(lease_id);
  return held == leases_.end() ? Result<void>() : held->second->check_confirmation();
}

void LeaseHolder::close() {
  renewer_.close();
  for (const auto& [lease_id, lease] : std::exchange(leases_, {})) lease->is_abandoned = true;
}

}  // namespace tillerkv::client
