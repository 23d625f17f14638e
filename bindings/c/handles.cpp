#include "handles.h"

#include <pthread.h>

#include <array>
#include <unordered_map>

#include "common/logging.h"

namespace tillerkv::c_api {
namespace {

constexpr std::size_t kPartitionCount = 32;

struct alignas(64) Partition {
  std::mutex mutex;
  std::unordered_map<tillerkv_handle, std::shared_ptr<const HandleEntry>> entries;
};

// The partitions are never destroyed, because other threads may use them during the exit.
Partition& get_partition(tillerkv_handle handle) {
  static Partition* const partitions = [] {
    const auto lock_all = [] {
      for (std::size_t index = 0; index < kPartitionCount; ++index) get_partition(index).mutex.lock();
    };
    const auto unlock_all = [] {
      for (std::size_t index = 0; index < kPartitionCount; ++index) get_partition(index).mutex.unlock();
    };
    CHECK(::pthread_atfork(lock_all, unlock_all, unlock_all) == 0);
    return new Partition[kPartitionCount];
  }();
  return partitions[handle % kPartitionCount];
}

}  // namespace

tillerkv_handle create_handle(HandleEntry entry) {
  static std::atomic<tillerkv_handle> last_handle = 0;
  const tillerkv_handle handle = ++last_handle;
  auto shared_entry = std::make_shared<const HandleEntry>(std::move(entry));
  Partition& partition = get_partition(handle);
  const std::lock_guard lock(partition.mutex);
  partition.entries.emplace(handle, std::move(shared_entry));
  return handle;
}

Result<std::shared_ptr<const HandleEntry>> find_entry(tillerkv_handle handle) {
  Partition& partition = get_partition(handle);
  const std::lock_guard lock(partition.mutex);
  if (const auto found = partition.entries.find(handle); found != partition.entries.end()) return found->second;
  return make_error(ErrorCode::closed, "handle {} is closed, or is the transaction of an attempt that has ended",
                    handle);
}

Error make_kind_error(tillerkv_handle handle, const HandleEntry& entry) {
  constexpr std::array kNames = {"database",        "session",        "transaction", "snapshot",
                                 "cached snapshot", "range iterator", "stream",      "lease",
                                 "consumer",        "run record",     "host",        "call of an actor"};
  static_assert(kNames.size() == std::variant_size_v<HandleEntry::Object>);
  return format_error(ErrorCode::invalid_argument, "handle {} is a {}, which this parameter does not accept", handle,
                      kNames[entry.object.index()]);
}

extern "C" void tillerkv_release_handle(tillerkv_handle handle) {
  Partition& partition = get_partition(handle);
  std::unique_lock lock(partition.mutex);
  const auto node = partition.entries.extract(handle);
  // The destructor of a database blocks.
  lock.unlock();
}

}  // namespace tillerkv::c_api
