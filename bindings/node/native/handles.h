// What the functions of the addon share. Most take a handle as their first argument.
#pragma once

#include <variant>

#include "completions.h"

namespace tillerkv::nodejs {

using Arguments = const Napi::CallbackInfo&;

inline constexpr std::uint64_t kMaxUint32 = std::numeric_limits<std::uint32_t>::max();

// Every object keeps its database open. The database's own handle has no `object`.
struct Handle {
  using Object = std::variant<std::monostate, Session, Transaction, Snapshot, RangeIterator, QueueConsumer, OwnerLease,
                              CachedSnapshot, ActorHost, std::stop_source>;

  // Tells V8 how much native memory a collection of this handle would free, so that it collects in time.
  void report_memory(Napi::Env env, std::size_t byte_count) {
    Napi::MemoryManagement::AdjustExternalMemory(
        env, static_cast<std::int64_t>(byte_count - std::exchange(reported_bytes, byte_count)));
  }

  Database database;
  Object object;
  std::size_t reported_bytes = 0;
};

inline Napi::Value create_handle(Napi::Env env, const Database& database, Handle::Object object) {
  // Estimates. A database has threads and buffers, a session may have a cache, and a snapshot pins history.
  const bool is_large = std::holds_alternative<Session>(object) || std::holds_alternative<Snapshot>(object);
  const std::size_t byte_count = std::holds_alternative<std::monostate>(object) ? 1 << 20
                                 : is_large                                     ? 16 << 10
                                                                                : 1 << 10;
  auto* handle = new Handle{database, std::move(object)};
  handle->report_memory(env, byte_count);
  return Napi::External<Handle>::New(env, handle, [](Napi::Env finalizer_env, Handle* collected) {
    const std::unique_ptr<Handle> owner(collected);
    collected->report_memory(finalizer_env, 0);
  });
}

inline Handle& get_handle(Arguments arguments) { return *arguments[0].As<Napi::External<Handle>>().Data(); }
inline const Database& get_database(Arguments arguments) { return get_handle(arguments).database; }

template <typename T>
const T& get_object(Arguments arguments) {
  if (const T* object = std::get_if<T>(&get_handle(arguments).object)) return *object;
  throw convert_error(arguments.Env(), format_error(ErrorCode::closed, "the snapshot is closed"));
}

template <typename T>
Napi::Value convert_future(Arguments arguments, Future<T> future, bool allows_immediate_result = false) {
  const Database& database = get_database(arguments);
  auto convert = [](Napi::Env env, const Database& owner, Result<T>& result) -> Napi::Value {
    if constexpr (std::is_void_v<T>) {
      return env.Undefined();
    } else if constexpr (std::is_same_v<T, Snapshot> || std::is_same_v<T, Session> || std::is_same_v<T, OwnerLease> ||
                         std::is_same_v<T, ActorHost>) {
      return create_handle(env, owner, std::move(*result));
    } else if constexpr (std::is_same_v<T, std::optional<Transaction>>) {
      return *result ? create_handle(env, owner, std::move(**result)) : env.Undefined();
    } else {
      return convert_value(env, *result);
    }
  };
  return Completions::get_instance(arguments.Env())
      .create_promise(arguments.Env(), database, std::move(future), convert, allows_immediate_result);
}

inline void check_result(Arguments arguments, const Result<void>& result) {
  if (!result) throw convert_error(arguments.Env(), result.error());
}

class Exports {
 public:
  explicit Exports(Napi::Object object) : object_(object) {}

  // While a worker thread is being stopped, JavaScript may still run, but a function that throws returns `undefined`.
  // So a success returns `null` in place of that value; see src/native.ts.
  template <typename Function>
  void add_function(const char* name, Function function) {
    auto call_function = [function = std::move(function)](Arguments arguments) -> Napi::Value {
      const Napi::Env env = arguments.Env();
      // This throws from the stop on, so that no commit can follow a call that has failed in that way.
      std::ignore = env.Undefined().ToBoolean();
      if constexpr (std::is_void_v<std::invoke_result_t<const Function&, Arguments>>) {
        function(arguments);
        return env.Null();
      } else {
        const Napi::Value result = function(arguments);
        return result.IsUndefined() ? env.Null() : result;
      }
    };
    object_.Set(name, Napi::Function::New(object_.Env(), std::move(call_function), name));
  }

 private:
  Napi::Object object_;
};

// Returns the handle that cancels the watch, and its promise.
template <typename Start>
Napi::Value start_watch(Arguments arguments, Start start) {
  const std::stop_source stop_source;
  Napi::Object watch = Napi::Object::New(arguments.Env());
  watch.Set("result",
            convert_future(arguments, start(WatchOptions{parse_timeout(arguments[1]), stop_source.get_token()})));
  watch.Set("handle", create_handle(arguments.Env(), get_database(arguments), stop_source));
  return watch;
}

inline std::vector<CacheRange> parse_cache_ranges(Napi::Value value) {
  const auto ranges = value.As<Napi::Array>();
  std::vector<CacheRange> parsed;
  for (std::uint32_t index = 0; index < ranges.Length(); ++index) {
    const auto bounds = ranges.Get(index).As<Napi::Array>();
    parsed.push_back({parse_bytes(bounds.Get(0U), "begin"), parse_bytes(bounds.Get(1U), "end")});
  }
  return parsed;
}

// Parses the SessionArguments that start at `index`.
inline SessionOptions parse_session_options(Arguments arguments, std::size_t index) {
  SessionOptions options{.timeout = parse_timeout(arguments[index])};
  if (!arguments[index + 1].IsUndefined())
    options.pipeline_depth = parse_unsigned(arguments[index + 1], "pipelineDepth");
  if (!arguments[index + 2].IsUndefined()) {
    options.lease = std::get<OwnerLease>(arguments[index + 2].As<Napi::External<Handle>>().Data()->object);
  }
  if (!arguments[index + 3].IsUndefined())
    options.expected_owner = parse_unsigned(arguments[index + 3], "expectedOwner");
  return options;
}

// In actor_hosts.cpp.
void add_actor_host_functions(Exports& exports);
// In cached_snapshots.cpp.
void add_cached_snapshot_functions(Exports& exports);
// In change_feed.cpp.
void add_change_feed_functions(Exports& exports);
// In queues.cpp.
void add_exit_functions(Napi::Env env, Exports& exports);
void add_queue_functions(Exports& exports);
// In ownership.cpp.
void add_ownership_functions(Exports& exports);

}  // namespace tillerkv::nodejs
