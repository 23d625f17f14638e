// The public handles Database and Session.
#include "tillerkv/database.h"

#include "client/host/actor_names.h"
#include "client/session/fence_watch.h"
#include "client/session/session_pipeline.h"
#include "client/session/session_services.h"
#include "client/transaction/run_step.h"
#include "client/transaction/version_read.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

using client::classify_unapplied_error;
using client::ClientCore;
using client::make_failed_future;
using client::Ordering;
using client::Response;
using client::SessionState;
using client::TransactionState;
using Kind = proto::CommitRequest::Kind;

Transaction create_transaction_on(std::shared_ptr<ClientCore> core, std::shared_ptr<SessionState> session,
                                  const BeginOptions& options, bool is_run) {
  if (is_run) return Transaction(client::RunStep::begin_run(std::move(core), std::move(session), options.timeout));
  return Transaction(std::make_shared<TransactionState>(std::move(core), std::move(session), options));
}

proto::Message make_leader_request(Kind kind, std::string_view client_id = {}, std::uint64_t sequence = 0) {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(kind);
  request.set_client_id(std::string(client_id));
  request.set_sequence(sequence);
  return message;
}

// Sends `message`, and yields `decode(Response&)`, which runs on the loop.
template <typename T, typename Decode>
Future<T> send_request(ClientCore& core, proto::Message message, Timeout timeout, Decode decode) {
  return core.start_operation<T, Ordering::ordered>([&core, message = std::move(message),
                                                     deadline = core.compute_deadline(timeout),
                                                     decode = std::move(decode)](Promise<T> promise) mutable {
    auto callback = [promise = std::move(promise), decode = std::move(decode)](Response& response) {
      promise.set_result(decode(response));
    };
    if (message.read_request().version() != 0) {
      return client::submit_version_read(core, std::move(message), deadline, std::move(callback));
    }
    core.get_dispatcher().submit_request(std::move(message), deadline, std::move(callback));
  });
}

// Closes `session` once its runs have ended, which may be after `deadline`.
void close_session(const std::shared_ptr<SessionState>& session, Instant deadline, Promise<void> promise) {
  ClientCore& core = *session->core;
  const auto close_entry = [&core, session, deadline](const Promise<void>& closed) {
    if (core.is_closed()) return closed.set_result(std::unexpected(client::make_closed_error()));
    core.get_sessions().close_session(session->entry, session->waiting_commits, deadline,
                                      [closed](Result<void> result) { closed.set_result(std::move(result)); });
  };
  client::wait_for_calls(
      core, session->runs, deadline, [&core, session, deadline, close_entry, promise = std::move(promise)] {
        if (core.is_closed() || !session->runs.get_last_deadline() || core.get_loop().get_time() < deadline) {
          return close_entry(promise);
        }
        client::wait_for_calls(core, session->runs, Instant::max(), [close_entry] { close_entry({}); });
        promise.set_result(make_error(ErrorCode::timeout, "the session is closing, but its calls have not ended"));
      });
}

}  // namespace

const std::string& Session::get_client_id() const { return state_->entry->client_id; }
std::uint64_t Session::get_generation() const { return state_->entry->generation; }
bool Session::has_cache_ranges() const { return state_->is_cached; }
std::uint64_t Session::get_last_committed_sequence() const { return state_->last_committed_sequence; }

Future<CachedSnapshot> Session::get_cached_snapshot(Timeout timeout) const {
  if (!state_->is_cached) {
    return make_failed_future<CachedSnapshot>(
        format_error(ErrorCode::invalid_argument, "get_cached_snapshot requires a session with cache_ranges"));
  }
  ClientCore& core = *state_->core;
  const ClientCore::LoopLock lock = core.try_lock_loop();
  return core.start_operation<CachedSnapshot>(
      [state = state_, deadline = core.compute_deadline(timeout)](Promise<CachedSnapshot> promise) {
        client::LeaseHolder& leases = state->core->get_session_services().leases;
        if (Result<void> confirmed = leases.check_confirmation(state->entry->lease_id);
            !confirmed && !state->entry->is_fenced) {
          return promise.set_result(std::unexpected(std::move(confirmed.error())));
        }
        state->entry->pipeline->create_snapshot(deadline, std::move(promise));
      });
}

Future<void> Session::wait_until_fenced(const WatchOptions& options) const {
  return state_->core->start_operation<void>([state = state_, options](Promise<void> promise) {
    client::watch_for_fence(state, options, std::move(promise));
  });
}

Future<void> Session::close(Timeout timeout) const {
  ClientCore& core = *state_->core;
  if (!core.is_lost_by_fork()) state_->runs.refuse_calls();
  return core.start_operation<void, Ordering::ordered>(
      [state = state_, deadline = core.compute_deadline(timeout)](Promise<void> promise) {
        close_session(state, deadline, std::move(promise));
      });
}

Transaction Session::create_transaction(const BeginOptions& options, bool is_run) const {
  if (is_run && state_->is_cached) return Transaction(client::SessionPipeline::begin_run(state_, options.timeout));
  return create_transaction_on(state_->core, state_, options, is_run);
}

Transaction Database::create_transaction(const BeginOptions& options, bool is_run) const {
  return create_transaction_on(owner_->get_core(), nullptr, options, is_run);
}

Future<Snapshot> Database::snapshot(SnapshotOptions options) const {
  if (options.version == 0) {
    return make_failed_future<Snapshot>(format_error(ErrorCode::invalid_argument, "version is 0: versions start at 1"));
  }
  proto::Message message;
  const bool needs_leader = !options.version && !options.allow_stale;
  if (needs_leader) {
    message = make_leader_request(proto::CommitRequest::VALIDATE);
  } else {
    // A read without keys, which any shard serves, chooses the version, or shows that the given one is readable.
    message.mutable_read_request()->set_version(options.version.value_or(0));
  }
  const std::shared_ptr<ClientCore>& core = owner_->get_core();
  return send_request<Snapshot>(
      *core, std::move(message), options.timeout,
      [core, options, needs_leader](Response& response) -> Result<Snapshot> {
        if (response.error) return std::unexpected(classify_unapplied_error(std::move(*response.error)));
        const Version version =
            needs_leader ? response.reply->commit_reply().version() : response.reply->read_reply().version();
        return Snapshot(TransactionState::create_snapshot(core, version, options.timeout, options.version.has_value()));
      });
}

Future<Outcome> Database::get_outcome(std::string_view client_id, std::uint64_t sequence, Timeout timeout) const {
  if (Result<void> valid = client::validate_commit_id(client_id, sequence); !valid) {
    return make_failed_future<Outcome>(std::move(valid.error()));
  }
  return send_request<Outcome>(*owner_->get_core(),
                               make_leader_request(proto::CommitRequest::GET_OUTCOME, client_id, sequence), timeout,
                               [](Response& response) -> Result<Outcome> {
                                 if (!response.error) return Outcome{true, response.reply->commit_reply().version()};
                                 if (client::is_decided_rejection(response.error->code)) return Outcome{};
                                 // Never retryable: the transaction in question may have taken effect.
                                 response.error->client_id = response.request.commit_request().client_id();
                                 response.error->sequence = response.request.commit_request().sequence();
                                 return std::unexpected(std::move(*response.error));
                               });
}

Future<void> Database::acknowledge_outcomes(std::string_view client_id, std::uint64_t sequence, Timeout timeout) const {
  if (Result<void> valid = client::validate_commit_id(client_id, sequence); !valid) {
    return make_failed_future<void>(std::move(valid.error()));
  }
  proto::Message message = make_leader_request(proto::CommitRequest::ACKNOWLEDGE, client_id, sequence);
  // H3. The lower sequences of a pooled ID belong to other actors. Any generation may acknowledge a range.
  if (client::is_host_name(client_id) && is_safeguard_enabled("pooled_acknowledgement")) {
    proto::CommitRequest& request = *message.mutable_commit_request();
    request.set_generation(1);
    request.set_delivered_first(sequence);
    request.set_delivered_last(sequence);
  }
  return send_request<void>(*owner_->get_core(), std::move(message), timeout, [](Response& response) -> Result<void> {
    if (response.error) return std::unexpected(std::move(*response.error));
    return {};
  });
}

void Database::post(std::move_only_function<void()> task) const { owner_->get_core()->post_task(std::move(task)); }

Future<void> Database::sleep_for(Timeout delay) const { return client::sleep_for(*owner_->get_core(), delay); }

ClientStatistics Database::get_statistics() const {
  const client::Counters& counters = owner_->get_core()->get_counters();
  return {.commit_attempt_count = counters.commit_attempt_count,
          .commit_count = counters.commit_count,
          .abort_count = counters.abort_count,
          .unknown_outcome_count = counters.unknown_outcome_count,
          .resend_count = counters.resend_count,
          .connection_count = counters.connection_count};
}

Future<void> Database::finish_calls(Timeout timeout) const { return owner_->get_core()->finish_calls(timeout); }

void Database::close(Timeout timeout) const {
  // A callback may destroy this handle.
  const std::shared_ptr<client::ClientOwner> owner = owner_;
  owner->close(timeout);
}

}  // namespace tillerkv
