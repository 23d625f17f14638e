#include "leader/client_cache.h"

#include <xxhash.h>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the pause for a rehash or an eviction.
constexpr std::size_t kClientsPerPartition = 4096;

absl::string_view to_abseil_view(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

ClientCache::ClientCache(std::size_t max_client_count)
    : partitions_(max_client_count / kClientsPerPartition + 1),
      max_generation_size_(std::max<std::size_t>(1, max_client_count / partitions_.size() / 2)) {}

std::size_t ClientCache::find_partition_index(std::string_view client_id) const {
  return XXH3_64bits(client_id.data(), client_id.size()) % partitions_.size();
}

const ClientCache::Entry* ClientCache::find_entry(std::string_view client_id) const {
  const Partition& partition = partitions_[find_partition_index(client_id)];
  for (const Generation* generation : {&partition.young, &partition.old}) {
    const auto entry = generation->entries.find(to_abseil_view(client_id));
    if (entry != generation->entries.end()) return &entry->second;
  }
  return nullptr;
}

void ClientCache::put_entry(std::string_view client_id, Entry entry, Version committed_version) {
  Partition& partition = partitions_[find_partition_index(client_id)];
  if (partition.young.entries.size() >= max_generation_size_ && partition.old.last_write_version <= committed_version) {
    count_probe("client_cache_evicted");
    partition.old = std::exchange(partition.young, {});
  }
  partition.young.last_write_version = std::max(partition.young.last_write_version, entry.write_version);
  const bool is_new = partition.young.entries.insert_or_assign(to_abseil_view(client_id), std::move(entry)).second;
  if (is_new) partition.old.entries.erase(to_abseil_view(client_id));
}

std::size_t ClientCache::count_entries() const {
  std::size_t count = 0;
  for (const Partition& partition : partitions_) count += partition.young.entries.size() + partition.old.entries.size();
  return count;
}

}  // namespace tillerkv
