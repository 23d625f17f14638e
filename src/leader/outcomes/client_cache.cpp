#include "leader/outcomes/client_cache.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the pause for a rehash or an eviction. It fills a table of 8,192 slots to its maximum load.
constexpr std::size_t kClientsPerPartition = 7167;

}  // namespace

char* ClientCache::Node::resize_bytes(std::size_t size) {
  if (size <= kInlineBytes) {
    if (long_bytes_) std::exchange(long_bytes_, nullptr)->copy(inline_bytes_.data(), id_size_);
    return inline_bytes_.data();
  }
  if (!long_bytes_) long_bytes_ = std::make_unique<std::string>(get_client_id());
  long_bytes_->resize(size);
  return long_bytes_->data();
}

void ClientCache::Node::set_client_id(std::string_view client_id) {
  id_size_ = static_cast<std::uint32_t>(client_id.copy(resize_bytes(client_id.size()), client_id.size()));
}

void ClientCache::Node::set_row(std::string_view row) {
  row_size_ = static_cast<std::uint32_t>(row.copy(resize_bytes(id_size_ + row.size()) + id_size_, row.size()));
}

ClientCache::ClientCache(std::size_t max_client_count, Version base_version)
    : partitions_(max_client_count / kClientsPerPartition + 1),
      max_partition_size_(std::max<std::size_t>(1, max_client_count / partitions_.size())),
      last_forgotten_version_(base_version) {}

ClientCache::~ClientCache() {
  for (std::uint32_t index = 0; index < node_count_; ++index) std::destroy_at(&get_node(index));
}

ClientCache::Lookup::Lookup(const ClientCache& cache, const HashedClientId& client)
    : cache(cache),
      client_id(client.id),
      hash(static_cast<std::uint32_t>(client.hash)),
      partition_index(((client.hash >> 32) * cache.partitions_.size()) >> 32) {}

void ClientCache::prefetch_index(const HashedClientId& client) const {
  const Lookup lookup(*this, client);
  partitions_[lookup.partition_index].slots.prefetch(lookup);
}

void ClientCache::prefetch_entry(const HashedClientId& client) const {
  const PrefetchingLookup lookup{Lookup(*this, client)};
  partitions_[lookup.partition_index].slots.contains(lookup);
}

ClientCache::Node* ClientCache::find_node(const Lookup& lookup) const {
  if (last_node_ != nullptr && last_hash_ == lookup.hash && last_node_->get_client_id() == lookup.client_id) {
    return last_node_;
  }
  const Slots& slots = partitions_[lookup.partition_index].slots;
  const auto slot = slots.find(lookup);
  last_hash_ = lookup.hash;
  return last_node_ = slot == slots.end() ? nullptr : &get_node(slot->node_index);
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
  get_node(index).set_client_id(lookup.client_id);
  return get_node(index);
}

std::optional<ClientCache::Entry> ClientCache::find_entry(const HashedClientId& client) const {
  const Lookup lookup(*this, client);
  if (const Node* node = find_node(lookup)) {
    if (node->write_version == kInvalidVersion) return std::nullopt;
    return Entry{node->get_row(), node->write_version};
  }
  if (!is_preloaded_ ||
      (partitions_[lookup.partition_index].has_dropped_row && is_safeguard_enabled("complete_client_cache"))) {
    return std::nullopt;
  }
  count_probe("client_known_unused");
  return Entry{};
}

void ClientCache::put_entry(const HashedClientId& client, const Entry& entry, Version committed_version) {
  const Lookup lookup(*this, client);
  Node* node = find_node(lookup);
  if (node == nullptr) {
    Partition& partition = partitions_[lookup.partition_index];
    if (partition.slots.size() >= max_partition_size_) evict_entries(partition, committed_version);
    node = &add_node(lookup);
  } else if (node->write_version != 0 && entry.write_version == 0) {
    last_forgotten_version_ = std::max(last_forgotten_version_, committed_version);
  }
  node->set_row(entry.row);
  node->write_version = entry.write_version;
}

// A partition that has dropped no row holds every row written since the cache's creation, so an absent one is
// unchanged.
void ClientCache::preload_row(std::string_view client_id, std::string_view row) {
  const Lookup lookup(*this, hash_client_id(client_id));
  Partition& partition = partitions_[lookup.partition_index];
  partition.has_dropped_row |= partition.slots.size() >= max_partition_size_;
  if (partition.has_dropped_row || find_node(lookup) != nullptr) return;
  count_probe("client_row_preloaded");
  add_node(lookup).set_row(row);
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
  last_node_ = nullptr;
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
