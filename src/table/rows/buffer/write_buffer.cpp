#include "table/rows/buffer/write_buffer.h"

#include <absl/container/inlined_vector.h>

#include <bit>
#include <mutex>

namespace tillerkv {
namespace {

using KeyNode = WriteBuffer::KeyNode;
using VersionNode = WriteBuffer::VersionNode;

constexpr std::uint32_t kSkipInterval = 256;
constexpr std::size_t kExpectedBytesPerBucket = 256;
// Enough for 4 GiB. Writes wait while the buckets of a new buffer are zeroed.
constexpr std::size_t kMaxBucketCount = std::size_t{1} << 24;

// An add copies a value of up to this size, and otherwise refers to it.
constexpr std::size_t kMaxCopiedValueBytes = 64;
// Each costs a search of the index. Scans skip the keys of a larger clear through EmptyRanges.
constexpr std::size_t kMaxToggledKeysPerClear = 256;
constexpr std::size_t kBytesPerClearedRange = 256;
constexpr std::uint64_t kPointerMask = (std::uint64_t{1} << 48) - 1;

std::uint64_t get_filter_bit(const HashedKey& key) { return std::uint64_t{1} << (48 + (key.hash >> 60)); }

KeyNode* get_first_node(std::uint64_t bucket) { return std::bit_cast<KeyNode*>(bucket & kPointerMask); }

std::optional<RowVersion> find_version(const KeyNode& key_node, Version version) {
  const VersionNode* node = key_node.get_newest();
  while (node != nullptr && node->version > version) {
    node = node->skip_target != nullptr && node->skip_target->version > version ? node->skip_target : node->older;
  }
  if (node == nullptr) return std::nullopt;
  return node->get_row();
}

}  // namespace

// Copies node pointers out of the index in growing batches. A key that is inserted meanwhile is newer than the scan.
class WriteBuffer::Cursor final : public LayerCursor {
 public:
  Cursor(const WriteBuffer& buffer, const Scan& scan) : buffer_(buffer), scan_(scan) {}

  Result<void> seek_key(std::string_view bound) override {
    load_batch(PrefixedKey(bound), kFirstBatchSize);
    update_position();
    return {};
  }

  Result<void> advance_key() override {
    if (++batch_index_ == batch_.size() && has_more_keys_) {
      const std::string bound = scan_.is_reverse ? std::string(position_.key) : get_successor_key(position_.key);
      load_batch(PrefixedKey(bound), std::min(kMaxBatchSize, 2 * batch_.size()));
    }
    update_position();
    return {};
  }

 private:
  static constexpr std::size_t kFirstBatchSize = 16;
  static constexpr std::size_t kMaxBatchSize = 256;

  void load_batch(const PrefixedKey& bound, std::size_t batch_size) {
    batch_.clear();
    batch_index_ = 0;
    const PrefixedKey limit(scan_.is_reverse ? scan_.begin : scan_.end);
    const std::lock_guard lock(buffer_.index_mutex_);
    omits_tombstones_ |=
        buffer_.index_.visit_present_entries(bound, scan_.is_reverse, scan_.version, [&](const auto& entry) {
          if (PrefixedKeyOrder()(entry, limit) == scan_.is_reverse) return false;
          __builtin_prefetch(batch_.emplace_back(entry.node));
          return batch_.size() < batch_size;
        });
    has_more_keys_ = batch_.size() == batch_size;
  }

  void update_position() {
    position_.is_at_end = batch_index_ == batch_.size();
    if (position_.is_at_end) return;
    position_.key = batch_[batch_index_]->get_key();
    position_.row = find_version(*batch_[batch_index_], scan_.version);
  }

  const WriteBuffer& buffer_;
  const Scan scan_;
  absl::InlinedVector<const KeyNode*, kFirstBatchSize> batch_;
  std::size_t batch_index_ = 0;
  bool has_more_keys_ = false;
};

WriteBuffer::WriteBuffer(MappingPool& pool, std::size_t expected_bytes)
    : arena_(pool),
      buckets_(arena_.allocate_array<std::atomic<std::uint64_t>>(
          std::bit_ceil(std::min(expected_bytes / kExpectedBytesPerBucket, kMaxBucketCount)))),
      index_arena_(pool),
      index_(index_arena_) {}

void WriteBuffer::write_row(const HashedKey& key, const RowVersion& row) {
  record_version(row.version);
  if (KeyNode* node = find_node(key)) {
    const bool was_tombstone = node->is_deleted;
    if (row.value && was_tombstone) track_refilled_key(*node);
    add_version(*node, row);
    if (node->get_newest()->is_tombstone != was_tombstone) toggled_keys_.push_back(node);
    return;
  }
  std::atomic<std::uint64_t>& bucket = get_bucket(key);
  const std::uint64_t old_bucket = bucket.load(std::memory_order_relaxed);
  auto* node = new (arena_.allocate_bytes(sizeof(KeyNode) + key.bytes.size()))
      KeyNode{.next_in_bucket = get_first_node(old_bucket), .key_size = static_cast<std::uint32_t>(key.bytes.size())};
  key.bytes.copy(reinterpret_cast<char*>(node + 1), key.bytes.size());
  add_version(*node, row);
  if (row.value) track_refilled_key(*node);
  if (node->get_newest()->is_tombstone) toggled_keys_.push_back(node);
  bucket.store((old_bucket & ~kPointerMask) | get_filter_bit(key) | std::bit_cast<std::uint64_t>(node),
               std::memory_order_release);
  unindexed_keys_.push_back({PrefixedKey(key.bytes).prefix, node});
  if (unindexed_keys_.size() == KeyIndex<KeyNode>::kMaxBatchSize) update_index();
}

void WriteBuffer::add_to_row(const HashedKey& key, Version version, std::uint64_t addend) {
  const KeyNode* node = find_node(key);
  if (node == nullptr && !cleared_ranges_.contains_key(key.bytes)) {
    return write_row(key, {version, std::nullopt, Delta{addend, version}});
  }
  const RowVersion row = node == nullptr ? RowVersion{} : node->get_newest()->get_row();
  if (row.delta) return write_row(key, {version, row.value, Delta{row.delta->sum + addend, row.delta->first_version}});
  if (!row.value || row.value->size() <= kMaxCopiedValueBytes) {
    return write_row(key, {version, add_to_value(row.value, addend)});
  }
  if (row.version < version) return write_row(key, {version, row.value, Delta{addend, version}});
  const std::string sum = add_to_value(row.value->substr(0, sizeof(addend)), addend);
  sum.copy(const_cast<char*>(row.value->data()), sum.size());
}

void WriteBuffer::update_index() {
  if (!unindexed_keys_.empty()) index_.insert_entries(unindexed_keys_, index_mutex_);
  unindexed_keys_.clear();
  for (const KeyNode* node : toggled_keys_) {
    const std::lock_guard lock(index_mutex_);
    index_.update_deleted_versions(*node);
  }
  toggled_keys_.clear();
}

std::size_t WriteBuffer::clear_range(std::string_view begin, std::string_view end, Version version) {
  if (begin >= end) return 0;
  record_version(version);
  std::size_t step_count = 0;
  update_index();
  const auto clear_key = [&](KeyNode& node) {
    ++step_count;
    if (node.get_newest()->is_tombstone) return;
    add_version(node, {version, std::nullopt});
    if (step_count <= kMaxToggledKeysPerClear) toggled_keys_.push_back(&node);
  };
  const auto first_refilled = refilled_keys_.lower_bound(begin);
  auto refilled = first_refilled;
  for (; refilled != refilled_keys_.end() && refilled->first < end; ++refilled) clear_key(*refilled->second);
  refilled_keys_.erase(first_refilled, refilled);

  std::unique_lock lock(index_mutex_);
  const std::vector<KeyRange> gaps = cleared_ranges_.add_range(begin, end, version);
  has_cleared_ranges_.store(true, std::memory_order_release);
  lock.unlock();
  for (const KeyRange& gap : gaps) {
    const PrefixedKey limit(gap.end);
    index_.visit_entries(PrefixedKey(gap.begin), /*is_reverse=*/false, [&](const auto& entry) {
      if (!PrefixedKeyOrder()(entry, limit)) return false;
      clear_key(*entry.node);
      return true;
    });
    extra_bytes_ += kBytesPerClearedRange + 2 * (gap.begin.size() + gap.end.size());
  }
  return step_count;
}

void WriteBuffer::clear_range_unconditionally(std::string_view begin, std::string_view end, Version version) {
  if (begin >= end) return;
  clear_range(begin, end, version);
  unconditional_ranges_.add_range(begin, end, version);
}

void WriteBuffer::track_refilled_key(KeyNode& node) {
  if (cleared_ranges_.contains_key(node.get_key())) refilled_keys_.emplace(node.get_key(), &node);
}

std::vector<const KeyNode*> WriteBuffer::list_keys() const {
  std::vector<const KeyNode*> nodes;
  nodes.reserve(index_.get_entry_count());
  index_.visit_entries(PrefixedKey(""), /*is_reverse=*/false, [&](const auto& entry) {
    nodes.push_back(entry.node);
    return true;
  });
  return nodes;
}

bool WriteBuffer::may_affect_range(std::string_view begin, std::string_view end) const {
  bool has_key = false;
  index_.visit_entries(PrefixedKey(begin), /*is_reverse=*/false, [&](const auto& entry) {
    has_key = PrefixedKeyOrder()(entry, PrefixedKey(end));
    return false;
  });
  return has_key || cleared_ranges_.overlaps_range(begin, end);
}

void WriteBuffer::prefetch_node(const HashedKey& key) const {
  const std::uint64_t bucket = get_bucket(key).load(std::memory_order_relaxed);
  if ((bucket & get_filter_bit(key)) == 0) return;
  // A node and its key usually span two cache lines.
  for (const int offset : {0, 2}) __builtin_prefetch(get_first_node(bucket) + offset);
}

std::optional<RowVersion> WriteBuffer::find_row(const HashedKey& key, Version version) const {
  if (const KeyNode* node = find_node(key)) {
    if (const auto row = find_version(*node, version)) return row;
  }
  if (find_cleared_range(key.bytes, version)) return RowVersion{version, std::nullopt};
  return std::nullopt;
}

std::unique_ptr<LayerCursor> WriteBuffer::create_cursor(const Scan& scan) const {
  return std::make_unique<Cursor>(*this, scan);
}

Result<void> WriteBuffer::visit_writes(const WriteScan& scan, WriteVisitor visit) const {
  constexpr std::size_t kBatchSize = 256;
  const PrefixedKey limit(scan.end);
  std::vector<const KeyNode*> batch;
  std::vector<const VersionNode*> writes;
  for (std::string begin(scan.begin);; begin = get_successor_key(batch.back()->get_key())) {
    batch.clear();
    std::unique_lock lock(index_mutex_);
    index_.visit_entries(PrefixedKey(begin), /*is_reverse=*/false, [&](const auto& entry) {
      if (!PrefixedKeyOrder()(entry, limit)) return false;
      batch.push_back(entry.node);
      return batch.size() < kBatchSize;
    });
    lock.unlock();
    for (const KeyNode* node : batch) {
      for (const VersionNode* write = node->get_newest(); write != nullptr; write = write->older) {
        // Of several writes at one version only the last is visible.
        if (writes.empty() || write->version != writes.back()->version) writes.push_back(write);
        if (write->version <= scan.base_version) break;
      }
      for (; !writes.empty(); writes.pop_back()) {
        if (!visit(node->get_key(), writes.back()->get_row())) return {};
      }
    }
    if (batch.size() < kBatchSize) return {};
  }
}

void WriteBuffer::visit_cleared_ranges(const WriteScan& scan, ClearVisitor visit) const {
  const std::lock_guard lock(index_mutex_);
  cleared_ranges_.visit_ranges(scan.begin, scan.end, visit);
}

bool WriteBuffer::has_tombstone(std::string_view key, Version version) const {
  const KeyNode* node = find_node(HashedKey(key));
  const std::optional<RowVersion> row = node == nullptr ? std::nullopt : find_version(*node, version);
  return row && !row->value && !row->delta;
}

std::optional<KeyRange> WriteBuffer::find_cleared_range(std::string_view key, Version version) const {
  if (!has_cleared_ranges_.load(std::memory_order_acquire)) return std::nullopt;
  const std::lock_guard lock(index_mutex_);
  return cleared_ranges_.find_range(key, version);
}

KeyNode* WriteBuffer::find_node(const HashedKey& key) const {
  const std::uint64_t bucket = get_bucket(key).load(std::memory_order_acquire);
  if ((bucket & get_filter_bit(key)) == 0) return nullptr;
  KeyNode* node = get_first_node(bucket);
  while (node != nullptr && node->get_key() != key.bytes) node = node->next_in_bucket;
  return node;
}

void WriteBuffer::add_version(KeyNode& node, const RowVersion& row) {
  const VersionNode::StoredDelta stored{row.delta.value_or(Delta{}), row.value};
  const std::string_view value =
      row.delta ? std::string_view(reinterpret_cast<const char*>(&stored), sizeof(stored)) : row.value.value_or("");
  auto* version_node = new (arena_.allocate_bytes(sizeof(VersionNode) + value.size()))
      VersionNode{.older = node.newest.load(std::memory_order_relaxed),
                  .skip_target = node.skip_target,
                  .version = row.version,
                  .value_size = static_cast<std::uint32_t>(value.size()),
                  .is_tombstone = !row.value && !row.delta,
                  .is_delta = row.delta.has_value()};
  value.copy(reinterpret_cast<char*>(version_node + 1), value.size());
  if (++node.version_count % kSkipInterval == 0) node.skip_target = version_node;
  node.is_deleted = version_node->is_tombstone;
  node.newest.store(version_node, std::memory_order_release);
}

void WriteBuffer::record_version(Version version) {
  min_version_ = std::min(min_version_, version);
  max_version_ = std::max(max_version_, version);
}

}  // namespace tillerkv
