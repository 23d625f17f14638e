// The public handle ActorHost.
#include "tillerkv/actor_host.h"

#include "client/host/host_state.h"
#include "client/host/request_history.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using client::ActorRequest;
using client::HostConfiguration;
using client::Ordering;
using client::SessionPipeline;

Result<void> validate_actor_id(const HostConfiguration& configuration, std::string_view actor_id) {
  RETURN_IF_ERROR(client::validate_name("actor_id", actor_id, kMaxActorIdBytes));
  for (const client::KeyTemplate& prefix : configuration.cache_prefixes)
    RETURN_IF_ERROR(prefix.check_actor_id(actor_id));
  return {};
}

// Checks the arguments of a call. Returns null without a request_id.
Result<std::shared_ptr<ActorRequest>> parse_call(const HostConfiguration& configuration, std::string_view actor_id,
                                                 const ActorCallOptions& options) {
  RETURN_IF_ERROR(validate_actor_id(configuration, actor_id));
  if (options.prefetch.size() > kMaxPrefetchKeyCount) {
    return make_error(ErrorCode::too_large, "prefetch key count {} exceeds the limit of {}", options.prefetch.size(),
                      kMaxPrefetchKeyCount);
  }
  for (const std::string& key : options.prefetch) RETURN_IF_ERROR(validate_key(key));
  if (!options.request_id) return nullptr;
  if (!configuration.request_prefix) {
    return make_error(ErrorCode::invalid_argument, "request_id requires a host with a request_prefix");
  }
  RETURN_IF_ERROR(client::validate_name("request_id", *options.request_id, kMaxRequestIdBytes));
  RETURN_IF_ERROR(configuration.request_prefix->check_actor_id(actor_id));
  Result<std::string> prefix = client::make_history_prefix(configuration.request_prefix->make_prefix(actor_id));
  RETURN_IF_ERROR(prefix);
  return std::make_shared<ActorRequest>(std::move(*prefix), *options.request_id, configuration.request_history);
}

Result<std::shared_ptr<ActorRequest>> get_request(client::TransactionState& attempt) {
  if (attempt.get_call() && attempt.get_call()->request) return attempt.get_call()->request;
  return std::unexpected(attempt.record_invalid_call(
      format_error(ErrorCode::invalid_argument, "the transaction is no attempt of a call with a request_id")));
}

// Calls `start()` on the loop, and yields the result of the future that it returns.
template <typename Start>
Future<void> call_on_loop(client::ClientCore& core, Start start) {
  return core.start_operation<void, Ordering::ordered>([start = std::move(start)](const Promise<void>& promise) {
    start().then([promise](Result<void> result) { promise.set_result(std::move(result)); });
  });
}

}  // namespace

Error detail::make_request_result_error() {
  return format_error(ErrorCode::invalid_argument,
                      "the function of a call with a request_id must yield void, std::string or RequestResult");
}

const char* get_event_name(ActorHostEvent::Kind kind) {
  constexpr std::array kNames = {"deactivated", "written", "unconfirmed", "confirmed", "ended"};
  return kNames.at(std::to_underlying(kind));
}

const LeaseRecord& ActorHost::get_lease() const { return state_->get_record(); }

Transaction ActorHost::begin_run(std::string_view actor_id, const ActorCallOptions& options) const {
  Result<std::shared_ptr<ActorRequest>> request = parse_call(state_->get_configuration(), actor_id, options);
  if (!request) return Transaction(SessionPipeline::begin_failed_call(state_->get_core(), std::move(request.error())));
  auto enqueue = [state = state_, actor_id = std::string(actor_id), request = std::move(*request),
                  prefetch =
                      std::vector<std::string>(options.prefetch)](const SessionPipeline::CallPointer& call) mutable {
    call->request = std::move(request);
    state->add_call(actor_id, call, std::move(prefetch));
  };
  Transaction attempt(SessionPipeline::begin_call(state_->get_core(), nullptr, options.timeout, std::move(enqueue)));
  if (options.record) {
    if (Result<void> attached = options.record->attach_run(attempt); !attached) {
      return Transaction(SessionPipeline::begin_failed_call(state_->get_core(), std::move(attached.error())));
    }
  }
  return attempt;
}

Future<std::optional<RequestResult>> ActorHost::find_request_result(const Transaction& attempt) {
  Result<std::shared_ptr<ActorRequest>> request = get_request(attempt.get_state());
  if (!request) return client::make_failed_future<std::optional<RequestResult>>(std::move(request.error()));
  return client::find_request_result(attempt, std::move(*request));
}

Result<void> ActorHost::store_request_result(const Transaction& attempt, const RequestResult& result) {
  Result<std::shared_ptr<ActorRequest>> request = get_request(attempt.get_state());
  RETURN_IF_ERROR(request);
  if (result && result->size() > kMaxRequestResultBytes) {
    return std::unexpected(attempt.get_state().record_invalid_call(format_error(
        ErrorCode::invalid_argument, "the result of a call with a request_id has {} bytes, and the limit is {} bytes",
        result->size(), kMaxRequestResultBytes)));
  }
  return client::store_request_result(attempt, **request, result);
}

Future<CachedSnapshot> ActorHost::get_cached_snapshot(std::string_view actor_id, Timeout timeout) const {
  Result<void> valid = validate_actor_id(state_->get_configuration(), actor_id);
  if (valid && state_->get_configuration().cache_prefixes.empty()) {
    valid = make_error(ErrorCode::invalid_argument, "get_cached_snapshot requires a host with cache_prefixes");
  }
  if (!valid) return client::make_failed_future<CachedSnapshot>(std::move(valid.error()));
  client::ClientCore& core = *state_->get_core();
  const client::ClientCore::LoopLock lock = core.try_lock_loop();
  return core.start_operation<CachedSnapshot>(std::bind_front(&client::HostState::create_snapshot, state_,
                                                              std::string(actor_id), core.compute_deadline(timeout)));
}

Result<void> ActorHost::deactivate(std::string_view actor_id) const {
  RETURN_IF_ERROR(validate_actor_id(state_->get_configuration(), actor_id));
  std::ignore = state_->get_core()->start_operation<void, Ordering::ordered>(
      [state = state_, actor_id = std::string(actor_id)](const Promise<void>& /*unused*/) {
        state->deactivate_actor(actor_id);
      });
  return {};
}

Stream<ActorHostEvent> ActorHost::read_events() const { return state_->get_events().create_stream(state_->get_core()); }

ActorHostStatistics ActorHost::get_statistics() const { return state_->get_statistics(); }

Future<void> ActorHost::drain(Timeout timeout) const {
  client::ClientCore& core = *state_->get_core();
  return call_on_loop(core, std::bind_front(&client::HostState::drain_host, state_, core.compute_deadline(timeout)));
}

Future<void> ActorHost::close(Timeout timeout) const {
  return call_on_loop(*state_->get_core(), std::bind_front(&client::HostState::close_host, state_, timeout));
}

}  // namespace tillerkv
