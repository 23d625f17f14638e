#include "client/session/fence_watch.h"

#include "client/session/session_pipeline.h"
#include "protocol/sequences.h"

namespace tillerkv::client {
namespace {

// Ends a watch when its caller cancels it, or when its session closes or is known to be fenced.
struct Cancellation {
  struct Forwarder {
    void operator()() const { source->request_stop(); }
    std::stop_source* source;
  };

  Cancellation(const std::stop_token& caller_token, std::stop_token closing_token)
      : closing_token(std::move(closing_token)),
        caller_callback(caller_token, Forwarder{&source}),
        closing_callback(this->closing_token, Forwarder{&source}) {}

  std::stop_source source;
  std::stop_token closing_token;
  std::stop_callback<Forwarder> caller_callback;
  std::stop_callback<Forwarder> closing_callback;
};

}  // namespace

void watch_for_fence(const std::shared_ptr<SessionState>& session, const WatchOptions& options, Promise<void> promise) {
  SessionRegistry::Entry& entry = *session->entry;
  if (entry.is_fenced) return promise.set_result({});
  if (entry.is_closing) return promise.set_result(make_error(ErrorCode::closed, "the session is closed"));
  if (!entry.closing_source.stop_possible()) entry.closing_source = std::stop_source();
  auto cancellation = std::make_unique<Cancellation>(options.stop_token, entry.closing_source.get_token());
  Future<Version> change = session->core->get_watches().watch_value(
      std::string(kGenerationRowPrefix) + entry.client_id, encode_generation_row(entry.generation, entry.lease_id),
      {.timeout = options.timeout, .stop_token = cancellation->source.get_token()});
  change.then([weak_session = std::weak_ptr(session), cancellation = std::move(cancellation),
               promise = std::move(promise)](Result<Version> result) {
    const std::shared_ptr<SessionState> session = weak_session.lock();
    if (session && session->entry->is_fenced) return promise.set_result({});
    if (cancellation->closing_token.stop_requested()) {
      return promise.set_result(make_error(ErrorCode::closed, "the session is closed"));
    }
    if (!result && result.error().code == ErrorCode::timeout) {
      return promise.set_result(make_error(ErrorCode::timeout, "no newer session was seen within the timeout"));
    }
    if (!result) return promise.set_result(std::unexpected(std::move(result.error())));
    if (session) session->core->get_sessions().fence_session(session->entry);
    promise.set_result({});
  });
}

}  // namespace tillerkv::client
