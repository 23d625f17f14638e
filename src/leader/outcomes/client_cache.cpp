#include "leader/outcomes/client_cache.h"

#include <xxhash.h>

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the pause for a rehash or an eviction. It fills a table of 8,192 slots to its maximum load.
constexpr std::size_t kClientsPerPartition = 7167;

}  // namespace

ClientCache::ClientCache(std::size_t max_client_count, Version base_version)
    : partitions_(max_client_count / kClientsPerPartition + 1),
      max_partition_size_(std::max<std::size_t>(1, max_client_count / partitions_.size())),
      last_forgotten_version_(base_version) {}

ClientCache::HashedId::HashedId(std::string_view client_id)
    : text(client_id), hash(XXH3_64bits(client_id.data(), client_id.size())) {}

void ClientCache::prefetch_index(std::string_view client_id) const {
  const HashedId id(client_id);
  partitions_[find_partition_index(id)].entries.prefetch(id);
}

void ClientCache::prefetch_entry(std::string_view client_id) const {
  const PrefetchedId id{HashedId(client_id)};
  partitions_[find_partition_index(id)].entries.contains(id);
}

std::optional<ClientCache::Entry> ClientCache::find_entry(std::string_view client_id) const {
  const HashedId id(client_id);
  const Partition& partition = partitions_[find_partition_index(id)];
  if (const auto found = partition.entries.find(id); found != partition.entries.end()) {
    if (found->second.write_version == kInvalidVersion) return std::nullopt;
    return Entry{{found->second.bytes.data(), found->second.bytes.size()}, found->second.write_version};
  }
  if (!is_preloaded_ || (partition.has_dropped_row && is_safeguard_enabled("complete_client_cache")))
    return std::nullopt;
  count_probe("client_known_unused");
  return Entry{};
}

void ClientCache::put_entry(std::string_view client_id, const Entry& entry, Version committed_version) {
  const HashedId id(client_id);
  Partition& partition = partitions_[find_partition_index(id)];
  auto position = partition.entries.find(id);
  if (position == partition.entries.end()) {
    if (partition.entries.size() >= max_partition_size_) evict_entries(partition, committed_version);
    position = partition.entries.try_emplace(StoredId{{client_id.begin(), client_id.end()}}).first;
  } else if (entry.write_version == 0) {
    last_forgotten_version_ = std::max(last_forgotten_version_, committed_version);
  }
  // InlinedVector::assign copies one byte at a time.
  position->second.bytes.resize(entry.row.size());
  entry.row.copy(position->second.bytes.data(), entry.row.size());
  position->second.write_version = entry.write_version;
}

// A partition that has dropped no row holds every row written since the cache's creation, so an absent one is
// unchanged.
void ClientCache::preload_row(std::string_view client_id, std::string_view row) {
  Partition& partition = partitions_[find_partition_index(HashedId(client_id))];
  partition.has_dropped_row |= partition.entries.size() >= max_partition_size_;
  if (partition.has_dropped_row) return;
  count_probe("client_row_preloaded");
  partition.entries.try_emplace(StoredId{{client_id.begin(), client_id.end()}}, StoredRow{{row.begin(), row.end()}});
}

// Evicts the least recently written half. Erasing in place would leave tombstones, which make the table grow.
void ClientCache::evict_entries(Partition& partition, Version committed_version) {
  std::vector<Version> versions;
  versions.reserve(partition.entries.size());
  for (const auto& [id, row] : partition.entries) versions.push_back(row.write_version);
  const auto median = versions.begin() + (std::ssize(versions) - 1) / 2;
  std::ranges::nth_element(versions, median);
  const Version last_evicted_version = std::min(*median, committed_version);
  last_forgotten_version_ = std::max(last_forgotten_version_, last_evicted_version);
  Entries retained(max_partition_size_);
  for (auto& [id, row] : partition.entries) {
    if (row.write_version > last_evicted_version) retained.try_emplace(id, std::move(row));
  }
  count_probe("client_cache_evicted");
  partition = {.entries = std::move(retained), .has_dropped_row = true};
}

std::size_t ClientCache::count_entries() const {
  std::size_t count = 0;
  for (const Partition& partition : partitions_) count += partition.entries.size();
  return count;
}

}  // namespace tillerkv
