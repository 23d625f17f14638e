#include "leader/client_cache.h"

#include <xxhash.h>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the pause for a rehash or an eviction. Half of it fills a table of 4,096 slots to its maximum load.
constexpr std::size_t kClientsPerPartition = 7168;

}  // namespace

ClientCache::ClientCache(std::size_t max_client_count)
    : partitions_(max_client_count / kClientsPerPartition + 1),
      max_generation_size_(std::max<std::size_t>(1, max_client_count / partitions_.size() / 2)) {}

ClientCache::HashedId::HashedId(std::string_view client_id)
    : text(client_id), hash(XXH3_64bits(client_id.data(), client_id.size())) {}

void ClientCache::prefetch_entry(std::string_view client_id) const {
  const HashedId id(client_id);
  partitions_[find_partition_index(id)].young.entries.prefetch(id);
}

std::optional<ClientCache::Entry> ClientCache::find_entry(std::string_view client_id) const {
  const HashedId id(client_id);
  const Partition& partition = partitions_[find_partition_index(id)];
  for (const Generation* generation : {&partition.young, &partition.old}) {
    const auto found = generation->entries.find(id);
    if (found == generation->entries.end()) continue;
    return Entry{{found->second.bytes.data(), found->second.bytes.size()}, found->second.write_version};
  }
  return std::nullopt;
}

void ClientCache::put_entry(std::string_view client_id, const Entry& entry, Version committed_version) {
  const HashedId id(client_id);
  auto& [young, old] = partitions_[find_partition_index(id)];
  auto position = young.entries.find(id);
  if (position == young.entries.end()) {
    if (young.entries.size() >= max_generation_size_ && old.last_write_version <= committed_version) {
      count_probe("client_cache_evicted");
      old = std::exchange(young, {});
    }
    old.entries.erase(id);
    position = young.entries.try_emplace(StoredId{{client_id.begin(), client_id.end()}}).first;
  }
  young.last_write_version = std::max(young.last_write_version, entry.write_version);
  position->second.bytes.assign(entry.row.begin(), entry.row.end());
  position->second.write_version = entry.write_version;
}

std::size_t ClientCache::count_entries() const {
  std::size_t count = 0;
  for (const Partition& partition : partitions_) count += partition.young.entries.size() + partition.old.entries.size();
  return count;
}

}  // namespace tillerkv
