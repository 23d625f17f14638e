#include "table/rows/row_cache.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "protocol/rows.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMinBytesPerShard = std::size_t{1} << 20;
constexpr std::size_t kMaxShardCount = 256;
constexpr std::size_t kCapacityBytesPerBucket = 768;

// Entries are allocated in multiples of this size, so that most updates happen in place.
constexpr std::size_t kEntryGranularity = 32;

constexpr std::uint64_t kReferenceBit = std::uint64_t{1} << 48;
constexpr std::uint64_t kPointerMask = kReferenceBit - 1;
constexpr std::uint64_t kTagMask = ~(kPointerMask | kReferenceBit);
constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

// Followed in memory by the key and the value.
struct RowCache::Entry {
  char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
  std::string_view get_key() { return {get_bytes(), key_size}; }

  Version version;
  std::uint16_t allocated_bytes;
  std::uint16_t key_size;
  std::uint16_t value_size;
  bool is_present;
};

RowCache::RowCache(std::size_t capacity_bytes)
    : shards_(std::bit_floor(std::clamp<std::size_t>(capacity_bytes / kMinBytesPerShard, 1, kMaxShardCount))),
      buckets_per_shard_(capacity_bytes / shards_.size() / kCapacityBytesPerBucket + 1),
      bytes_per_shard_(capacity_bytes / shards_.size() - (buckets_per_shard_ - 1) * sizeof(Bucket)),
      buckets_(arena_.allocate_array<Bucket>(buckets_per_shard_ * shards_.size())) {}

RowCache::~RowCache() {
  erase_rows_if([](std::string_view) { return true; });
}

void RowCache::prefetch_entry(const HashedKey& key) const {
  for (const Slot& slot : get_bucket(key)) {
    const std::uint64_t word = slot.load(kRelaxed);
    if (((word ^ key.hash) & kTagMask) != 0) continue;
    for (int offset = 0; offset < 192; offset += 64) {
      __builtin_prefetch(std::bit_cast<const char*>((word & kPointerMask) + offset));
    }
  }
}

bool RowCache::append_value(const HashedKey& key, Version version, std::string& values) {
  const std::lock_guard lock(shards_[get_shard_index(key)].mutex);
  Slot* slot = find_slot(key);
  if (slot == nullptr) return false;
  Entry& entry = *get_entry(*slot);
  if (entry.version > version) return false;
  if (const std::uint64_t word = slot->load(kRelaxed); (word & kReferenceBit) == 0) {
    slot->store(word | kReferenceBit, kRelaxed);
  }
  const std::string_view value(entry.get_bytes() + entry.key_size, entry.value_size);
  append_optional_value(values, entry.is_present ? std::optional(value) : std::nullopt);
  return true;
}

void RowCache::fill_row(const HashedKey& key, const RowVersion& row, std::uint64_t last_flush) {
  const std::lock_guard lock(shards_[get_shard_index(key)].mutex);
  if (started_flush_ <= last_flush) store_row(key, row);
}

void RowCache::write_row(const HashedKey& key, const RowVersion& row) {
  const std::lock_guard lock(shards_[get_shard_index(key)].mutex);
  store_row(key, row);
}

void RowCache::erase_row(const HashedKey& key) {
  Shard& shard = shards_[get_shard_index(key)];
  const std::lock_guard lock(shard.mutex);
  if (Slot* slot = find_slot(key)) clear_slot(shard, *slot);
}

void RowCache::erase_rows_if(const std::function<bool(std::string_view key)>& should_erase) {
  for (std::size_t shard_index = 0; shard_index < shards_.size(); ++shard_index) {
    Shard& shard = shards_[shard_index];
    const std::lock_guard lock(shard.mutex);
    if (shard.used_bytes == 0) continue;
    for (Bucket& bucket : get_shard_buckets(shard_index)) {
      for (Slot& slot : bucket) {
        if (Entry* entry = get_entry(slot); entry != nullptr && should_erase(entry->get_key())) clear_slot(shard, slot);
      }
    }
  }
}

RowCache::Entry* RowCache::get_entry(const Slot& slot) {
  return std::bit_cast<Entry*>(slot.load(kRelaxed) & kPointerMask);
}

RowCache::Slot* RowCache::find_slot(const HashedKey& key) const {
  for (Slot& slot : get_bucket(key)) {
    const std::uint64_t word = slot.load(kRelaxed);
    if (word != 0 && ((word ^ key.hash) & kTagMask) == 0 && get_entry(slot)->get_key() == key.bytes) return &slot;
  }
  return nullptr;
}

void RowCache::store_row(const HashedKey& key, const RowVersion& row) {
  Shard& shard = shards_[get_shard_index(key)];
  Slot* slot = find_slot(key);
  const std::string_view value = row.value.value_or("");
  if (value.size() > kMaxValueBytes || key.bytes.size() > kMaxValueBytes) {
    if (slot != nullptr) clear_slot(shard, *slot);
    return;
  }
  const std::size_t size = sizeof(Entry) + key.bytes.size() + value.size();
  if (slot == nullptr || get_entry(*slot)->allocated_bytes < size) {
    if (slot == nullptr) {
      // An empty slot, else an unreferenced one.
      slot = &*std::ranges::min_element(get_bucket(key), {}, [](const Slot& candidate) {
        const std::uint64_t word = candidate.load(kRelaxed);
        return word == 0 ? 0 : 1 + (word & kReferenceBit);
      });
    }
    clear_slot(shard, *slot);
    const std::size_t allocated_bytes = (size + kEntryGranularity - 1) / kEntryGranularity * kEntryGranularity;
    auto* entry =
        new (::operator new(allocated_bytes)) Entry{.allocated_bytes = static_cast<std::uint16_t>(allocated_bytes),
                                                    .key_size = static_cast<std::uint16_t>(key.bytes.size())};
    key.bytes.copy(entry->get_bytes(), key.bytes.size());
    shard.used_bytes += allocated_bytes;
    slot->store((key.hash & kTagMask) | std::bit_cast<std::uint64_t>(entry), kRelaxed);
  } else {
    slot->store(slot->load(kRelaxed) | kReferenceBit, kRelaxed);
  }
  Entry& entry = *get_entry(*slot);
  entry.version = row.version;
  entry.value_size = static_cast<std::uint16_t>(value.size());
  entry.is_present = row.value.has_value();
  value.copy(entry.get_bytes() + entry.key_size, value.size());
  evict_rows(get_shard_index(key));
}

void RowCache::clear_slot(Shard& shard, Slot& slot) {
  Entry* entry = get_entry(slot);
  if (entry == nullptr) return;
  shard.used_bytes -= entry->allocated_bytes;
  ::operator delete(entry);
  slot.store(0, kRelaxed);
}

void RowCache::evict_rows(std::size_t shard_index) {
  Shard& shard = shards_[shard_index];
  while (shard.used_bytes > bytes_per_shard_) {
    shard.clock_index = (shard.clock_index + 1) % buckets_per_shard_;
    Bucket& bucket = get_shard_buckets(shard_index)[shard.clock_index];
    for (const Slot& slot : bucket) __builtin_prefetch(get_entry(slot));
    for (Slot& slot : bucket) {
      if (const std::uint64_t word = slot.load(kRelaxed); (word & kReferenceBit) != 0) {
        slot.store(word & ~kReferenceBit, kRelaxed);
      } else {
        clear_slot(shard, slot);
      }
    }
  }
}

}  // namespace tillerkv
