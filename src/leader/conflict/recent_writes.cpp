#include "leader/conflict/recent_writes.h"

#include <utility>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "leader/conflict/range_filter.h"

namespace tillerkv::conflict {
namespace {

// Sorting a segment is the longest step of the index while its executor lags.
constexpr std::size_t kMaxSegmentSize = 2048;
constexpr std::size_t kKeyBytesPerEntry = 32;
constexpr std::size_t kPrefetchEntryCount = 16;
// A frequently written key or prefix makes a long chain, also for the keys that share its slot.
constexpr int kMaxChainLength = 128;
static_assert(RecentWrites::kMinCapacity / 2 * kKeyBytesPerEntry >= kMaxIndexedKeyBytes + kKeyPaddingBytes);

std::uint16_t make_tag(std::uint64_t hash) { return hash >> 48; }

}  // namespace

RecentWrites::RecentWrites(Buffer buffer, Version last_version)
    : capacity_(buffer.get_size() / kBytesPerEntry),
      segment_size_(std::min(kMaxSegmentSize, capacity_ / 2)),
      buffer_(std::move(buffer)),
      entries_(reinterpret_cast<Entry*>(buffer_.get_data())),
      slots_(reinterpret_cast<Link*>(entries_ + capacity_), capacity_),
      version_slots_(slots_.data() + slots_.size(), capacity_),
      keys_(reinterpret_cast<char*>(version_slots_.data() + version_slots_.size())),
      // Starting above 0 makes a zero slot older than every entry.
      oldest_sequence_(capacity_),
      segment_sequence_(capacity_),
      next_sequence_(capacity_),
      key_offset_limit_(segment_size_ * kKeyBytesPerEntry - kKeyPaddingBytes),
      floor_(last_version),
      last_version_(last_version),
      segment_versions_(capacity_ / segment_size_) {
  static_assert(kBytesPerEntry == sizeof(Entry) + 2 * sizeof(std::uint32_t) + kKeyBytesPerEntry);
  std::ranges::fill(slots_, 0);
}

void RecentWrites::add_write(std::string_view key, const HashedWrite& write, Version version) {
  CHECK_LE(key.size(), kMaxIndexedKeyBytes);
  CHECK_LE(last_version_, version);
  const auto sequence = static_cast<std::uint32_t>(next_sequence_);
  for (Version earlier = version - std::min(version - last_version_, version_slots_.size()); earlier < version;
       ++earlier) {
    get_version_slot(earlier) = sequence;
  }
  last_version_ = version;

  Entry& entry = entries_[next_sequence_++ & (capacity_ - 1)];
  entry = {version, static_cast<std::uint32_t>(next_key_offset_), static_cast<std::uint16_t>(key.size())};
  std::memset(keys_ + next_key_offset_, 0, sizeof(SortPrefix));
  key.copy(keys_ + next_key_offset_, key.size());
  __builtin_prefetch(&get_entry(next_sequence_ + kPrefetchEntryCount), /*rw=*/1);
  __builtin_prefetch(keys_ + next_key_offset_ + kPrefetchEntryCount * kKeyBytesPerEntry, /*rw=*/1);
  next_key_offset_ += std::max(key.size(), sizeof(SortPrefix));

  const auto link_entry = [&](std::size_t link_index, std::uint64_t hash) {
    entry.links[link_index] = std::exchange(get_slot(hash), sequence * kLinkCount + link_index);
  };
  std::size_t word_count = 0;
  for (const std::uint32_t hash : write.get_prefix_hashes()) link_entry(++word_count, hash);
  link_entry(0, write.hash);
  entry.key_tag = make_tag(write.hash);
}

UnsortedRun RecentWrites::copy_segment() const {
  const std::size_t first_offset = get_entry(segment_sequence_).key_offset;
  UnsortedRun run;
  run.keys.reserve(next_key_offset_ - first_offset + kKeyPaddingBytes);
  run.keys.assign(keys_ + first_offset, keys_ + next_key_offset_);
  run.keys.resize(run.keys.size() + kKeyPaddingBytes);
  run.writes.reserve(next_sequence_ - segment_sequence_);
  for (Sequence sequence = segment_sequence_; sequence < next_sequence_; ++sequence) {
    const Entry& entry = get_entry(sequence);
    run.writes.push_back({0, {run.keys.data() + (entry.key_offset - first_offset), entry.key_size}, entry.version});
  }
  return run;
}

void RecentWrites::start_segment() {
  const auto get_segment_index = [this] { return segment_sequence_ % capacity_ / segment_size_; };
  segment_versions_[get_segment_index()] = last_version_;
  segment_sequence_ += segment_size_;
  // A link that has wrapped around may lead to an unused entry.
  for (; next_sequence_ < segment_sequence_; ++next_sequence_) entries_[next_sequence_ & (capacity_ - 1)] = {};
  if (segment_sequence_ - oldest_sequence_ == capacity_) {
    oldest_sequence_ += segment_size_;
    floor_ = segment_versions_[get_segment_index()];
  }
  next_key_offset_ = segment_sequence_ % capacity_ * kKeyBytesPerEntry;
  key_offset_limit_ = next_key_offset_ + segment_size_ * kKeyBytesPerEntry - kKeyPaddingBytes;
}

RecentWrites::Sequence RecentWrites::find_first_sequence(Version snapshot_version) const {
  if (snapshot_version >= last_version_) return next_sequence_;
  if (snapshot_version < floor_ || last_version_ - snapshot_version > version_slots_.size()) return oldest_sequence_;
  return next_sequence_ - (static_cast<std::uint32_t>(next_sequence_) - get_version_slot(snapshot_version));
}

std::optional<Version> RecentWrites::search_chain(const ReadRange& range, Version snapshot_version,
                                                  Sequence first_sequence, Work& work) const {
  const std::optional<std::uint64_t> hash = hash_range(range);
  if (!hash) return std::nullopt;
  // A link whose bits have wrapped around leads to an unrelated write. That costs only time: it ends the true chain.
  const auto first_link = static_cast<Link>(first_sequence * kLinkCount);
  const std::size_t link_count = (next_sequence_ - first_sequence) * kLinkCount;
  Link link = get_slot(*hash);
  for (int length = 0; link - first_link < link_count; ++length) {
    if (length == kMaxChainLength) {
      count_probe("conflict_chain_too_long");
      return std::nullopt;
    }
    work += 2 * estimate_comparison(range);
    const Entry& entry = get_entry(link / kLinkCount);
    // A key is in the chain of a prefix by a link other than 0.
    const bool is_candidate = range.end.empty() ? entry.key_tag == make_tag(*hash) : link % kLinkCount != 0;
    if (is_candidate && entry.version > snapshot_version && contains_key(range, get_key(entry))) return entry.version;
    link = entry.links[link % kLinkCount];
  }
  return 0;
}

Version RecentWrites::scan_segment(const ReadRange& range, Version snapshot_version, Sequence first_sequence,
                                   Work& work) const {
  const RangeFilter filter(range);
  first_sequence = std::max(first_sequence, segment_sequence_);
  work += static_cast<Work>(next_sequence_ - first_sequence) * estimate_comparison(range) / 2;
  for (Sequence sequence = first_sequence; sequence < next_sequence_; ++sequence) {
    const Entry& entry = get_entry(sequence);
    if (filter.accepts_key(get_key(entry)) && entry.version > snapshot_version) return entry.version;
  }
  return 0;
}

}  // namespace tillerkv::conflict
