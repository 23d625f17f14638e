#include "completions.h"

namespace tillerkv::nodejs {

Completions::Completions(Napi::Env env) {
  queue_->function = Function::New(env, "tillerkv", /*maxQueueSize=*/0, /*initialThreadCount=*/1, nullptr,
                                   [queue = queue_](Napi::Env, void*, std::nullptr_t*) {
                                     const std::lock_guard lock(queue->mutex);
                                     queue->is_closed = true;
                                   });
  queue_->function.Unref(env);
}

Napi::Promise Completions::add_pending(Napi::Env env, std::uint64_t id, const Database& database) {
  const Napi::Promise::Deferred deferred(env);
  if (pending_.empty()) queue_->function.Ref(env);
  pending_.emplace(id, Pending{deferred, database});
  return deferred.Promise();
}

void Completions::Queue::push_completion(std::unique_ptr<Completion> completion) {
  const std::lock_guard lock(mutex);
  if (is_closed) return;
  // Node-API forbids further calls after one has failed with napi_closing.
  is_closed = function.NonBlockingCall(completion.get()) != napi_ok;
  if (!is_closed) std::ignore = completion.release();
}

void Completions::settle_promise(Napi::Env env, Napi::Function /*unused*/, std::nullptr_t* /*unused*/,
                                 Completion* completion) {
  const std::unique_ptr<Completion> owner(completion);
  // The JavaScript thread has ended.
  if (static_cast<napi_env>(env) == nullptr) return;
  Completions& completions = get_instance(env);
  const auto pending = completions.pending_.extract(completion->id);
  if (completions.pending_.empty()) completions.queue_->function.Unref(env);
  try {
    pending.mapped().deferred.Resolve(completion->converter(env, pending.mapped().database));
  } catch (const Napi::Error& error) {
    pending.mapped().deferred.Reject(error.Value());
  }
}

}  // namespace tillerkv::nodejs
