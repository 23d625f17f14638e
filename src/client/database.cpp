// The public handles Database and Session.
#include "tillerkv/database.h"

#include "client/transaction/transaction_state.h"
#include "client/transaction/version_read.h"
#include "common/keys.h"
#include "common/test_hooks.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using client::classify_unapplied_error;
using client::ClientCore;
using client::make_failed_future;
using client::Response;
using client::SessionState;
using client::TransactionState;
using Kind = proto::CommitRequest::Kind;

Transaction create_transaction_on(std::shared_ptr<ClientCore> core, std::shared_ptr<SessionState> session,
                                  const BeginOptions& options, bool is_run) {
  std::optional<client::RunProgress> run;
  if (is_run) run = {.deadline = core->compute_deadline(options.timeout)};
  return Transaction(std::make_shared<TransactionState>(std::move(core), std::move(session), options, std::move(run)));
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
  return core.start_operation<T>([&core, message = std::move(message), deadline = core.compute_deadline(timeout),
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

Error classify_opening_error(Response& response) {
  const Error& cause = *response.error;
  if (!response.may_have_committed || (response.reply != nullptr && !client::is_refusal(cause.code)) ||
      !is_safeguard_enabled("unknown_session_opening")) {
    return classify_unapplied_error(cause);
  }
  const std::string& client_id = response.request.commit_request().client_id();
  Error error = format_error(ErrorCode::unknown_outcome,
                             "open_session may still fence the sessions of client_id {} ({}: {}); call it again",
                             quote_key(client_id), get_error_name(cause.code), cause.message);
  error.client_id = client_id;
  return error;
}

void request_session(const std::shared_ptr<ClientCore>& core, proto::Message message, Instant deadline,
                     Promise<Session> promise) {
  core->get_dispatcher().submit_request(
      std::move(message), deadline, [core, deadline, promise = std::move(promise)](Response& response) mutable {
        if (response.error && response.error->code != ErrorCode::conflict) {
          return promise.set_result(std::unexpected(classify_opening_error(response)));
        }
        const proto::CommitReply& reply = response.reply->commit_reply();
        if (response.error) {
          response.request.mutable_commit_request()->set_generation(reply.generation());
          return request_session(core, std::move(response.request), deadline, std::move(promise));
        }
        const auto entry = core->get_sessions().add_session(response.request.commit_request().client_id(),
                                                            reply.generation(), reply.first_sequence());
        promise.set_result(Session(std::make_shared<SessionState>(core, entry, reply.last_committed_sequence())));
      });
}

}  // namespace

const std::string& Session::get_client_id() const { return state_->entry->client_id; }
std::uint64_t Session::get_generation() const { return state_->entry->generation; }
std::uint64_t Session::get_last_committed_sequence() const { return state_->last_committed_sequence; }

Future<void> Session::wait_until_fenced(const WatchOptions& /*options*/) const {
  return make_failed_future<void>(
      format_error(ErrorCode::invalid_argument, "wait_until_fenced is not implemented yet"));
}

Future<void> Session::close(Timeout timeout) const {
  ClientCore& core = *state_->core;
  return core.start_operation<void>([state = state_, deadline = core.compute_deadline(timeout)](Promise<void> promise) {
    state->core->get_sessions().close_session(
        state->entry, deadline,
        [promise = std::move(promise)](Result<void> result) { promise.set_result(std::move(result)); });
  });
}

Transaction Session::create_transaction(const BeginOptions& options, bool is_run) const {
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
    // A read of the empty key chooses the version, or shows that the given one is readable.
    message.mutable_read_request()->set_version(options.version.value_or(0));
    append_string(*message.mutable_read_request()->mutable_keys(), {});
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
  return send_request<void>(*owner_->get_core(),
                            make_leader_request(proto::CommitRequest::ACKNOWLEDGE, client_id, sequence), timeout,
                            [](Response& response) -> Result<void> {
                              if (response.error) return std::unexpected(std::move(*response.error));
                              return {};
                            });
}

Future<Session> Database::open_session(std::string_view client_id, SessionOptions options) const {
  const Timeout timeout = options.timeout;
  if (!options.cache_ranges.empty()) {
    return make_failed_future<Session>(
        format_error(ErrorCode::invalid_argument, "cache_ranges is not implemented yet"));
  }
  if (Result<void> valid = validate_client_id(client_id); !valid) {
    return make_failed_future<Session>(std::move(valid.error()));
  }
  if (client::ClientIdPool::is_generated_id(client_id)) {
    return make_failed_future<Session>(
        format_error(ErrorCode::invalid_argument,
                     "client_id {} was generated by the library, and cannot have a session", quote_key(client_id)));
  }
  const std::shared_ptr<ClientCore>& core = owner_->get_core();
  return core->start_operation<Session>([core,
                                         message = make_leader_request(proto::CommitRequest::OPEN_SESSION, client_id),
                                         deadline = core->compute_deadline(timeout)](Promise<Session> promise) mutable {
    message.mutable_commit_request()->set_session_token(core->get_loop().draw_random() | 1);
    request_session(core, std::move(message), deadline, std::move(promise));
  });
}

void Database::post(std::move_only_function<void()> task) const { owner_->get_core()->post_task(std::move(task)); }

Future<void> Database::sleep_for(Timeout delay) const {
  ClientCore& core = *owner_->get_core();
  return core.start_operation<void>([&core, time = core.compute_deadline(delay)](Promise<void> promise) {
    core.get_delays().schedule_task(time, [&core, promise = std::move(promise)] {
      promise.set_result(core.is_closed() ? std::unexpected(client::make_closed_error()) : Result<void>());
    });
  });
}

ClientStatistics Database::get_statistics() const {
  const client::Counters& counters = owner_->get_core()->get_counters();
  return {.commit_attempt_count = counters.commit_attempt_count,
          .commit_count = counters.commit_count,
          .abort_count = counters.abort_count,
          .unknown_outcome_count = counters.unknown_outcome_count,
          .resend_count = counters.resend_count,
          .connection_count = counters.connection_count};
}

void Database::close() const {
  // A callback may destroy this handle.
  const std::shared_ptr<client::ClientOwner> owner = owner_;
  owner->close();
}

}  // namespace tillerkv
