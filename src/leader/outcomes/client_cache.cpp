#include "leader/outcomes/client_cache.h"

#include <xxhash.h>

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the pause for a rehash or an eviction. It fills a table of 8,192 slots to its maximum load.
constexpr std::size_t kClientsPerPartition = 7167;

// InlinedVector::assign copies one byte at a time.
void assign_bytes(auto& target, std::string_view source) {
  target.resize(source.size());
  source.copy(target.data(), source.size());
}

}  // namespace

ClientCache::ClientCache(std::size_t max_client_count, Version base_version)
    : partitions_(max_client_count / kClientsPerPartition + 1),
      max_partition_size_(std::max<std::size_t>(1, max_client_count / partitions_.size())),
      last_forgotten_version_(base_version) {}

ClientCache::~ClientCache() {
  for (std::uint32_t index = 0; index < node_count_; ++index) std::destroy_at(&get_node(index));
}

ClientCache::Lookup::Lookup(const ClientCache& cache, std::string_view client_id) : cache(cache), client_id(client_id) {
  const std::uint64_t hash_bits = XXH3_64bits(client_id.data(), client_id.size());
  hash = static_cast<std::uint32_t>(hash_bits);
  partition_index = ((hash_bits >> 32) * cache.partitions_.size()) >> 32;
}

void ClientCache::prefetch_index(std::string_view client_id) const {
  const Lookup lookup(*this, client_id);
  partitions_[lookup.partition_index].slots.prefetch(lookup);
}

void ClientCache::prefetch_entry(std::string_view client_id) const {
  const PrefetchingLookup lookup{Lookup(*this, client_id)};
  partitions_[lookup.partition_index].slots.contains(lookup);
}

ClientCache::Node* ClientCache::find_node(const Lookup& lookup) const {
  const Slots& slots = partitions_[lookup.partition_index].slots;
  const auto slot = slots.find(lookup);
  return slot == slots.end() ? nullptr : &get_node(slot->node_index);
}

ClientCache::Node& ClientCache::add_node(const Lookup& lookup) {
  if (free_node_indexes_.empty()) {
    if (node_count_ % kNodesPerPage == 0) pages_.push_back(reinterpret_cast<Node*>(page_pool_.acquire_page()));
    std::construct_at(&get_node(node_count_));
    free_node_indexes_.push_back(node_count_++);
  }
  const std::uint32_t index = free_node_indexes_.back();
  free_node_indexes_.pop_back();
  partitions_[lookup.partition_index].slots.insert(Slot{lookup.hash, index});
  assign_bytes(get_node(index).client_id, lookup.client_id);
  return get_node(index);
}

std::optional<ClientCache::Entry> ClientCache::find_entry(std::string_view client_id) const {
  const Lookup lookup(*this, client_id);
  if (const Node* node = find_node(lookup)) {
    if (node->write_version == kInvalidVersion) return std::nullopt;
    return Entry{std::string_view(node->row), node->write_version};
  }
  if (!is_preloaded_ ||
      (partitions_[lookup.partition_index].has_dropped_row && is_safeguard_enabled("complete_client_cache"))) {
    return std::nullopt;
  }
  count_probe("client_known_unused");
  return Entry{};
}

void ClientCache::put_entry(std::string_view client_id, const Entry& entry, Version committed_version) {
  const Lookup lookup(*this, client_id);
  Node* node = find_node(lookup);
  if (node == nullptr) {
    Partition& partition = partitions_[lookup.partition_index];
    if (partition.slots.size() >= max_partition_size_) evict_entries(partition, committed_version);
    node = &add_node(lookup);
  } else if (node->write_version != 0 && entry.write_version == 0) {
    last_forgotten_version_ = std::max(last_forgotten_version_, committed_version);
  }
  assign_bytes(node->row, entry.row);
  node->write_version = entry.write_version;
}

// A partition that has dropped no row holds every row written since the cache's creation, so an absent one is
// unchanged.
void ClientCache::preload_row(std::string_view client_id, std::string_view row) {
  const Lookup lookup(*this, client_id);
  Partition& partition = partitions_[lookup.partition_index];
  partition.has_dropped_row |= partition.slots.size() >= max_partition_size_;
  if (partition.has_dropped_row || find_node(lookup) != nullptr) return;
  count_probe("client_row_preloaded");
  assign_bytes(add_node(lookup).row, row);
}

// Evicts the least recently written half. Erasing in place would leave tombstones, which make the table grow.
void ClientCache::evict_entries(Partition& partition, Version committed_version) {
  std::vector<Version> versions;
  versions.reserve(partition.slots.size());
  for (const Slot& slot : partition.slots) versions.push_back(get_node(slot.node_index).write_version);
  const auto median = versions.begin() + (std::ssize(versions) - 1) / 2;
  std::ranges::nth_element(versions, median);
  const Version last_evicted_version = std::min(*median, committed_version);
  last_forgotten_version_ = std::max(last_forgotten_version_, last_evicted_version);
  Slots retained(max_partition_size_);
  for (const Slot& slot : partition.slots) {
    if (Node& node = get_node(slot.node_index); node.write_version > last_evicted_version) {
      retained.insert(slot);
    } else {
      node = {};
      free_node_indexes_.push_back(slot.node_index);
    }
  }
  count_probe("client_cache_evicted");
  partition = {.slots = std::move(retained), .has_dropped_row = true};
}

std::size_t ClientCache::count_entries() const {
  std::size_t count = 0;
  for (const Partition& partition : partitions_) count += partition.slots.size();
  return count;
}

}  // namespace tillerkv
