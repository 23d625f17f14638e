// An actor host runs the calls of the actors that a process owns. See docs/actor-hosts.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "tillerkv/cached_snapshot.h"
#include "tillerkv/stream.h"
#include "tillerkv/transaction.h"

namespace tillerkv {

namespace client {
class HostState;
}  // namespace client

inline constexpr std::size_t kMaxActorSetBytes = 64;
inline constexpr std::size_t kMaxHostNameBytes = 128;
inline constexpr std::size_t kMaxActorIdBytes = 255;
inline constexpr std::size_t kMaxKeyTemplateBytes = 1024;
inline constexpr std::size_t kMaxRequestIdBytes = 255;
inline constexpr std::size_t kMaxRequestResultBytes = 1024;
inline constexpr std::size_t kMaxRequestHistory = 10'000;
inline constexpr std::size_t kMaxPrefetchKeyCount = 1024;
inline constexpr std::size_t kMaxPoolSize = 65'536;

// A template is a key prefix with exactly one "{}", which stands for the actor ID.
struct ActorHostOptions {
  // Required, and unique among the live hosts of the set. Each name leaves some rows for good, so reuse names.
  detail::OptionMember<std::string> name = {};
  // These two are those of the host's owner lease; see LeaseOptions.
  detail::OptionMember<std::string> value = {};
  Timeout ttl = std::chrono::seconds(2);
  // An actor without a call for this long is deactivated.
  Timeout idle_timeout = std::chrono::minutes(5);
  // The templates of the rows that an active actor keeps in the client. At most kMaxCacheRangeCount.
  detail::OptionMember<std::vector<std::string>> cache_prefixes = {};
  // The template under which calls with a request_id store their results. Without it, such calls are refused.
  // All hosts of a set that have one must have the same.
  detail::OptionMember<std::optional<std::string>> request_prefix = {};
  // The number of request IDs that each actor remembers.
  std::size_t request_history = 64;
  // The number of actors that may have commits pending at a time.
  std::size_t max_pool_size = 1024;
  // See SessionOptions.
  std::size_t pipeline_depth = 16;
  // Bounds open_actor_host.
  Timeout timeout = kDefaultTimeout;
  // See LeaseOptions.
  detail::OptionMember<std::stop_token> stop_token = {};
};

// What the function of a call with a request_id returns: nothing, or at most kMaxRequestResultBytes.
using RequestResult = std::optional<std::string>;

struct ActorCallOptions {
  // The call takes effect at most once, on any host. A repetition yields the stored result, or outcome_discarded if the
  // ID has left the actor's history. That keeps the greatest IDs in byte order, so they must grow with time.
  detail::OptionMember<std::optional<std::string>> request_id = {};
  // Keys that the first attempt will read. They are fetched while the actor's earlier calls run.
  detail::OptionMember<std::vector<std::string>> prefetch = {};
  // Receives the outcome.
  detail::OptionMember<std::optional<RunRecord>> record = {};
  // Covers the wait for ownership, queueing and all attempts.
  Timeout timeout = kDefaultTimeout;
};

struct ActorHostEvent {
  enum class Kind : std::uint8_t {
    deactivated,  // The actor has lost its cache.
    written,      // Another client may have written to the actor's cache_prefixes. It also follows each load.
    unconfirmed,  // No renewal was confirmed for one TTL, so other hosts may own the actors by now.
    confirmed,
    ended,  // The host's lease has ended, and it will own no actor again.
  };

  Kind kind;
  std::string actor_id;  // Empty for the last three kinds.

  auto operator<=>(const ActorHostEvent&) const = default;
};

// Returns the name of the enumerator.
const char* get_event_name(ActorHostEvent::Kind kind);

struct ActorHostStatistics {
  std::uint64_t group_count = 0;
  std::uint64_t active_actor_count = 0;
  std::uint64_t pool_size = 0;
  // Totals of the calls that have started their function, and of those that found their actor's cache loaded.
  std::uint64_t call_count = 0;
  std::uint64_t cached_call_count = 0;
};

struct ActorHostRecord {
  LeaseRecord lease;  // With the host's name.
  std::uint32_t group_count = 0;
  bool is_draining = false;
};

// The actors of a set are divided into groups, which the set's live hosts share among themselves. An actor commits on
// one host at a time, and its calls on that host behave like those of a cached session.
// A thread-safe handle. Its Database keeps the host until `close`, even without a handle.
class ActorHost {
 public:
  explicit ActorHost(std::shared_ptr<client::HostState> state) : state_(std::move(state)) {}

  // With the host's name.
  const LeaseRecord& get_lease() const;

  // Like Session::run, and activates the actor. Waits while its group has no live host, or is about to move here.
  // Fails with not_owner if another host has it, or this one has ended. `function` must not await a call of its host.
  // With a request_id, the function's result type must be void, std::string or RequestResult.
  template <typename Function>
  auto run(std::string_view actor_id, Function&& function, const ActorCallOptions& options = {}) const;

  // See Session::get_cached_snapshot. Waits for a load in progress. Fails with unavailable unless the actor is active
  // and the host is confirmed.
  Future<CachedSnapshot> get_cached_snapshot(std::string_view actor_id,
                                             Timeout timeout = kDefaultCachedSnapshotTimeout) const;
  // Frees the actor's cache once its earlier calls have ended, unless another call follows. Does not wait.
  Result<void> deactivate(std::string_view actor_id) const;
  // Each event goes to only one stream, and equal unread ones coalesce. While no stream is open, the host keeps only
  // the newest 1,024 events of actors. The stream ends after `close`.
  Stream<ActorHostEvent> read_events() const;
  ActorHostStatistics get_statistics() const;

  // Lets the other hosts take all groups, for good. Completes when it owns none, or all hosts are draining.
  Future<void> drain(Timeout timeout = kDefaultTimeout) const;
  // Drains, makes further calls fail with ErrorCode::closed, waits for the earlier ones, and ends the lease. If a step
  // exceeds `timeout`, the next ones still follow, and the result is that error.
  Future<void> close(Timeout timeout = kDefaultTimeout) const;

  // The steps of `run`, for language bindings; see Transaction. With a request_id, each attempt is:
  //
  //   stored = await find_request_result(attempt)  // Its error counts as that of the function.
  //   if there is one, it is the function's result; otherwise call the function, and then store_request_result.

  Transaction begin_run(std::string_view actor_id, const ActorCallOptions& options) const;
  static Future<std::optional<RequestResult>> find_request_result(const Transaction& attempt);
  // An error makes the commit fail too.
  static Result<void> store_request_result(const Transaction& attempt, const RequestResult& result);

 private:
  friend client::HostState;

  std::shared_ptr<client::HostState> state_;
};

namespace detail {

template <typename T>
inline constexpr bool kIsRequestResult =
    std::is_void_v<T> || std::is_same_v<T, std::string> || std::is_same_v<T, RequestResult>;

// Returns the function's result for a request that has taken effect before.
template <typename T>
Result<T> convert_stored_result(Result<std::optional<RequestResult>>& stored) {
  if (!stored) return std::unexpected(std::move(stored.error()));
  if constexpr (std::is_same_v<T, std::string>) {
    return std::move(**stored).value_or("");
  } else if constexpr (std::is_same_v<T, RequestResult>) {
    return std::move(**stored);
  } else {
    return {};
  }
}

template <typename T>
Result<T> store_function_result(const Transaction& attempt, Result<T> result) {
  if (!result) return result;
  if constexpr (std::is_void_v<T>) {
    std::ignore = ActorHost::store_request_result(attempt, std::nullopt);
  } else {
    std::ignore = ActorHost::store_request_result(attempt, *result);
  }
  return result;
}

template <typename T, typename Function>
Future<T> call_once_asynchronously(Transaction& attempt, Function& function) {
  Future<std::optional<RequestResult>> lookup = ActorHost::find_request_result(attempt);
  Result<std::optional<RequestResult>> stored = co_await lookup;
  if (!stored || *stored) co_return convert_stored_result<T>(stored);
  Future<T> call = function(attempt);
  Result<T> result = co_await call;
  co_return store_function_result(attempt, std::move(result));
}

template <typename Function>
auto run_request(Transaction first_attempt, Function&& function) {
  using FunctionResult = std::invoke_result_t<Function&, Transaction&>;
  if constexpr (kIsFuture<FunctionResult>) {
    using T = typename FunctionResult::ValueType;
    auto call_once = [function = std::forward<Function>(function)](Transaction& attempt) mutable {
      return call_once_asynchronously<T>(attempt, function);
    };
    return log_unseen_failure(run_asynchronously<T>(std::move(first_attempt), std::move(call_once)));
  } else {
    auto call_once = [&function](Transaction& attempt) -> FunctionResult {
      Result<std::optional<RequestResult>> stored = ActorHost::find_request_result(attempt).wait();
      if (!stored || *stored) return convert_stored_result<typename FunctionResult::value_type>(stored);
      return store_function_result(attempt, function(attempt));
    };
    return run_synchronously<FunctionResult>(std::move(first_attempt), call_once);
  }
}

template <typename FunctionResult>
struct ValueOf {
  using Type = typename FunctionResult::value_type;
};
template <typename T>
struct ValueOf<Future<T>> {
  using Type = T;
};

Error make_request_result_error();

}  // namespace detail

template <typename Function>
auto ActorHost::run(std::string_view actor_id, Function&& function, const ActorCallOptions& options) const {
  if (!options.request_id) return detail::run_attempts(begin_run(actor_id, options), std::forward<Function>(function));
  using T = typename detail::ValueOf<std::invoke_result_t<Function&, Transaction&>>::Type;
  if constexpr (detail::kIsRequestResult<T>) {
    return detail::run_request(begin_run(actor_id, options), std::forward<Function>(function));
  } else {
    return detail::run_attempts(std::unexpected(detail::make_request_result_error()), std::forward<Function>(function));
  }
}

}  // namespace tillerkv
