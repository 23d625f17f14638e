// The objects behind tillerkv_handle.
#pragma once

#include <mutex>
#include <variant>

#include "common/result.h"
#include "values.h"

namespace tillerkv::c_api {

// A transaction, with what its caller has started on it.
struct TrackedTransaction : Transaction {
  struct Activity {
    std::atomic<int> unretrieved_read_count = 0;
    std::mutex mutex;  // Guards `watches`.
    std::vector<std::stop_source> watches;
  };

  explicit TrackedTransaction(Transaction transaction) : Transaction(std::move(transaction)) {}

  std::shared_ptr<Activity> activity = std::make_shared<Activity>();
};

struct PageReader {
  RangeIterator pages;
  std::optional<TrackedTransaction> transaction;
};

// The arguments of ActorHost::begin_run, as a source of runs.
struct ActorCall {
  Transaction begin_run(Timeout timeout) const {
    return host.begin_run(actor_id, {.request_id = request_id, .prefetch = prefetch, .timeout = timeout});
  }

  ActorHost host;
  std::string actor_id;
  std::optional<std::string> request_id;
  std::vector<std::string> prefetch;
};

// Starts a read of the stream that it owns.
using BatchReader = std::function<tillerkv_future*(tillerkv_timeout)>;

struct HandleEntry {
  using Object = std::variant<Database, Session, TrackedTransaction, Snapshot, CachedSnapshot, PageReader, BatchReader,
                              OwnerLease, QueueConsumer, RunRecord, ActorHost, ActorCall>;

  std::optional<Database> database;
  Object object;
};

tillerkv_handle create_handle(HandleEntry entry);
Result<std::shared_ptr<const HandleEntry>> find_entry(tillerkv_handle handle);
Error make_kind_error(tillerkv_handle handle, const HandleEntry& entry);

template <typename T>
Result<std::shared_ptr<const T>> find_object(tillerkv_handle handle) {
  Result<std::shared_ptr<const HandleEntry>> entry = find_entry(handle);
  RETURN_IF_ERROR(entry);
  const T* object = std::get_if<T>(&(*entry)->object);
  if (object == nullptr) return std::unexpected(make_kind_error(handle, **entry));
  return std::shared_ptr<const T>(std::move(*entry), object);
}

// Returns the error of `function(const T&)`, which returns Result<void>.
template <typename T, typename Function>
tillerkv_error* call_object(tillerkv_handle handle, Function function) {
  const Result<std::shared_ptr<const T>> object = find_object<T>(handle);
  Result<void> result = object ? function(**object) : std::unexpected(object.error());
  return result ? nullptr : new OwnedError(std::move(result.error()));
}

}  // namespace tillerkv::c_api
