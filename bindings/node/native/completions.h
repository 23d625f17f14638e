#pragma once

#include <napi.h>

#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "tillerkv/database.h"
#include "values.h"

namespace tillerkv::nodejs {

// Settles the promises of one JavaScript thread with results from client threads. Keeps the event loop alive only
// while a promise is pending.
class Completions {
 public:
  explicit Completions(Napi::Env env);
  static Completions& get_instance(Napi::Env env) { return *env.GetInstanceData<Completions>(); }

  // `convert(Napi::Env, const Database&, Result<T>&)` runs on the JavaScript thread for a successful result.
  // `database` stays open until then. Promises settle in completion order, in a later iteration of the event loop,
  // unless `allows_immediate_result` is set and `future` is ready, which can depend on thread scheduling.
  template <typename T, typename Convert>
  Napi::Promise create_promise(Napi::Env env, const Database& database, Future<T> future, Convert convert,
                               bool allows_immediate_result) {
    if (allows_immediate_result && future.await_ready()) {
      const Napi::Promise::Deferred deferred(env);
      Result<T> result = future.await_resume();
      result ? deferred.Resolve(convert(env, database, result))
             : deferred.Reject(convert_error(env, result.error()).Value());
      return deferred.Promise();
    }
    const std::uint64_t id = ++last_id_;
    const Napi::Promise promise = add_pending(env, id, database);
    future.then([queue = queue_, id, convert = std::move(convert)](Result<T> result) mutable {
      auto converter = [result = std::move(result), convert = std::move(convert)](
                           Napi::Env env, const Database& owner) mutable -> Napi::Value {
        if (!result) throw convert_error(env, result.error());
        return convert(env, owner, result);
      };
      queue->push_completion(std::make_unique<Completion>(id, std::move(converter)));
    });
    return promise;
  }

  // Takes a message and the other fields of an error, and returns the exception.
  Napi::FunctionReference error_factory;

 private:
  struct Completion {
    std::uint64_t id;
    std::move_only_function<Napi::Value(Napi::Env, const Database&)> converter;
  };
  static void settle_promise(Napi::Env env, Napi::Function, std::nullptr_t*, Completion* completion);
  using Function = Napi::TypedThreadSafeFunction<std::nullptr_t, Completion, settle_promise>;

  // Outlives the JavaScript thread, whose end frees `function`.
  struct Queue {
    void push_completion(std::unique_ptr<Completion> completion);

    std::mutex mutex;
    Function function;
    bool is_closed = false;
  };

  struct Pending {
    Napi::Promise::Deferred deferred;
    Database database;
  };

  Napi::Promise add_pending(Napi::Env env, std::uint64_t id, const Database& database);

  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
  std::unordered_map<std::uint64_t, Pending> pending_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tillerkv::nodejs
