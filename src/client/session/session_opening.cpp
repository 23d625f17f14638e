#include "client/session/session_opening.h"

#include "client/host/actor_names.h"
#include "client/session/session_pipeline.h"
#include "client/session/session_services.h"
#include "common/test_hooks.h"
#include "protocol/ownership_rows.h"
#include "protocol/validation.h"
#include "tillerkv/limits.h"

namespace tillerkv::client {
namespace {

constexpr Duration kClaimRetryDelay = 100ms;

struct PendingOpening : SessionOpening {
  std::shared_ptr<SessionPipeline> pipeline;  // Only for a cached session.
  std::shared_ptr<LeaseState> lease;          // Only for a claim.
  bool may_have_fenced = false;               // A delayed copy of an earlier request may still take effect.
};

bool is_claim_refusal(ErrorCode code) { return code == ErrorCode::session_owned || code == ErrorCode::lease_ended; }

Error classify_opening_error(const Response& response, Error cause) {
  if (cause.code == ErrorCode::session_owned) {
    Result<LeaseRecord> owner = decode_lease_record(response.reply->commit_reply().lease_row());
    if (!owner) return owner.error();
    cause.owner = std::make_shared<LeaseRecord>(std::move(*owner));
  }
  if (!response.may_have_committed || is_claim_refusal(cause.code) ||
      (response.reply != nullptr && is_invalid_request(cause.code)) ||
      !is_safeguard_enabled("unknown_session_opening")) {
    return classify_unapplied_error(std::move(cause));
  }
  const std::string& client_id = response.request.commit_request().client_id();
  Error error = format_error(ErrorCode::unknown_outcome,
                             "open_session may still fence the sessions of client_id {} ({}: {}); call it again",
                             quote_key(client_id), get_error_name(cause.code), cause.message);
  error.client_id = client_id;
  return error;
}

std::shared_ptr<SessionState> register_session(const std::shared_ptr<ClientCore>& core, const Response& response,
                                               bool is_cached) {
  const proto::CommitRequest& request = response.request.commit_request();
  const proto::CommitReply& reply = response.reply->commit_reply();
  const auto entry = core->get_sessions().add_session(request.client_id(), reply.generation(), reply.first_sequence());
  auto session = std::make_shared<SessionState>(core, entry, reply.last_committed_sequence(), is_cached);
  entry->state = session;
  entry->lease_id = request.ownership().lease_id();
  entry->open_version = reply.known_point().version();
  return session;
}

void deliver_session(PendingOpening opening, const Response& response) {
  const std::shared_ptr<SessionState> session = register_session(opening.core, response, opening.pipeline != nullptr);
  Task deliver = [session, lease = opening.lease, stop_token = opening.stop_token, is_pooled = opening.is_pooled,
                  callback = std::move(opening.callback)]() mutable {
    if (lease && stop_token.stop_requested()) {
      return callback(make_error(ErrorCode::unknown_outcome,
                                 "open_session was cancelled after its claim, which is being released"));
    }
    if (lease && lease->is_ended) session->core->get_sessions().fence_session(session->entry);
    if (!is_pooled) session->core->get_session_services().events.add_session(session);
    callback(Session(session));
  };
  // The fence has succeeded, so a range that is still loading at the deadline is no error.
  opening.pipeline ? opening.pipeline->attach_session(session, opening.deadline, std::move(deliver)) : deliver();
}

// O4. A claim that landed without a caller would leave its actor with a live owner and no session. Repeats the claim
// until it is decided, and closes the session that it may have opened.
void release_undelivered_claim(const std::shared_ptr<LeaseState>& lease, proto::Message message) {
  ClientCore& core = *lease->core;
  if (core.is_closed() || lease->is_ended || !is_safeguard_enabled("release_undelivered_claim")) return;
  core.get_dispatcher().submit_request(
      std::move(message), core.compute_deadline(Timeout::max()), [&core, lease](Response& response) {
        if (!response.error) {
          count_probe("undelivered_claim_released");
          register_session(lease->core, response, /*is_cached=*/false);
        } else if (may_succeed_later(response.error->code) && !core.is_closed()) {
          core.get_delays().schedule_task(core.compute_deadline(kClaimRetryDelay), [lease, claim = response.request] {
            release_undelivered_claim(lease, claim);
          });
        }
      });
}

void fail_opening(PendingOpening& opening, const Response& response, const Error& cause) {
  if (opening.pipeline) opening.pipeline->free_cache();
  Error error = classify_opening_error(response, cause);
  if (opening.lease && error.code == ErrorCode::unknown_outcome)
    release_undelivered_claim(opening.lease, response.request);
  if (opening.lease && error.code == ErrorCode::lease_ended) {
    opening.core->get_session_services().leases.handle_lease_end(opening.lease->record.id);
  }
  opening.callback(std::unexpected(std::move(error)));
}

// A stop callback, which may run on any thread.
struct RequestCanceller {
  void operator()() const {
    core->post_task([core = core, id = request_id] { core->get_dispatcher().cancel_request(*id); });
  }

  std::shared_ptr<ClientCore> core;
  std::shared_ptr<std::uint64_t> request_id;
};

void request_session(PendingOpening opening, proto::Message message) {
  RequestDispatcher& dispatcher = opening.core->get_dispatcher();
  const Instant deadline = opening.deadline;
  const auto request_id = std::make_shared<std::uint64_t>();
  std::unique_ptr<std::stop_callback<RequestCanceller>> stop_callback;
  if (opening.stop_token.stop_possible()) {
    stop_callback = std::make_unique<std::stop_callback<RequestCanceller>>(opening.stop_token,
                                                                           RequestCanceller{opening.core, request_id});
  }
  auto callback = [opening = std::move(opening), stop_callback = std::move(stop_callback)](Response& response) mutable {
    if (!response.error) return deliver_session(std::move(opening), response);
    if (opening.stop_token.stop_requested()) {
      response.error = format_error(ErrorCode::cancelled, "open_session was cancelled");
    }
    response.may_have_committed |= opening.may_have_fenced;
    opening.may_have_fenced = response.may_have_committed;
    if (response.error->code != ErrorCode::conflict) return fail_opening(opening, response, *response.error);
    proto::CommitRequest& request = *response.request.mutable_commit_request();
    if (opening.lease) {
      request.set_snapshot_version(opening.core->get_dispatcher().get_known_version());
    } else {
      request.set_generation(response.reply->commit_reply().generation());
    }
    request_session(std::move(opening), std::move(response.request));
  };
  *request_id = dispatcher.submit_request(std::move(message), deadline, std::move(callback));
}

}  // namespace

Result<void> validate_session_arguments(const ClientCore& core, std::string_view client_id,
                                        const std::vector<CacheRange>& cache_ranges, const SessionOptions& options) {
  RETURN_IF_ERROR(validate_client_id(client_id));
  if (ClientIdPool::is_generated_id(client_id)) {
    return make_error(ErrorCode::invalid_argument,
                      "client_id {} was generated by the library, and cannot have a session", quote_key(client_id));
  }
  RETURN_IF_ERROR(refuse_host_name("client_id", client_id));
  if (options.pipeline_depth < 1 || options.pipeline_depth > kMaxPipelineDepth) {
    return make_error(ErrorCode::invalid_argument, "pipeline_depth {} is outside 1 to {}", options.pipeline_depth,
                      kMaxPipelineDepth);
  }
  if (!options.lease && options.expected_owner != 0) {
    return make_error(ErrorCode::invalid_argument, "expected_owner {} requires a lease", options.expected_owner);
  }
  if (options.lease && LeaseState::get_state(*options.lease)->core.get() != &core) {
    return make_error(ErrorCode::invalid_argument, "lease {} was opened by another database, or before a fork",
                      options.lease->get_id());
  }
  if (cache_ranges.size() > kMaxCacheRangeCount) {
    return make_error(ErrorCode::too_large, "cache_ranges count {} exceeds the limit of {} per session",
                      cache_ranges.size(), kMaxCacheRangeCount);
  }
  for (const CacheRange& range : cache_ranges) RETURN_IF_ERROR(validate_range(range.begin, range.end));
  return {};
}

void open_session(SessionOpening opening, std::string client_id, std::vector<CacheRange> cache_ranges,
                  const SessionOptions& options) {
  ClientCore& core = *opening.core;
  PendingOpening pending{std::move(opening)};
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  if (options.lease) {
    pending.lease = LeaseState::get_state(*options.lease);
    if (pending.lease->is_ended) return pending.callback(std::unexpected(pending.lease->make_end_error()));
    request.mutable_ownership()->set_lease_id(pending.lease->record.id);
    request.mutable_ownership()->set_expected_owner_id(options.expected_owner);
  }
  request.set_kind(pending.is_in_bulk ? proto::CommitRequest::OPEN_SESSION_IN_BULK
                                      : proto::CommitRequest::OPEN_SESSION);
  request.set_client_id(std::move(client_id));
  request.set_session_token(core.get_loop().draw_random() | 1);
  request.set_snapshot_version(core.get_dispatcher().get_known_version());
  if (!cache_ranges.empty()) {
    pending.pipeline = std::make_shared<SessionPipeline>(core, std::move(cache_ranges), options.pipeline_depth);
  }
  request_session(std::move(pending), std::move(message));
}

}  // namespace tillerkv::client

namespace tillerkv {

Future<Session> Database::open_session(std::string_view client_id, SessionOptions options) const {
  return open_session(client_id, std::move(options), std::stop_token());
}

Future<Session> Database::open_session(std::string_view client_id, SessionOptions options,
                                       std::stop_token stop_token) const {
  const std::shared_ptr<client::ClientCore>& core = owner_->get_core();
  if (Result<void> valid = client::validate_session_arguments(*core, client_id, options.cache_ranges, options);
      !valid) {
    return client::make_failed_future<Session>(std::move(valid.error()));
  }
  // Moving an OptionMember would copy it.
  std::vector<CacheRange> cache_ranges;
  cache_ranges.swap(options.cache_ranges);
  return core->start_operation<Session, client::Ordering::ordered>(
      [core, client_id = std::string(client_id), cache_ranges = std::move(cache_ranges), options,
       deadline = core->compute_deadline(options.timeout),
       stop_token = std::move(stop_token)](Promise<Session> promise) mutable {
        auto deliver = [promise = std::move(promise)](Result<Session> result) {
          promise.set_result(std::move(result));
        };
        client::open_session({core, deadline, std::move(deliver), std::move(stop_token)}, std::move(client_id),
                             std::move(cache_ranges), options);
      });
}

}  // namespace tillerkv
