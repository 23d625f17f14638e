#include "leader/conflict_index.h"

#include <algorithm>
#include <deque>
#include <map>
#include <string>

#include "common/keys.h"
#include "common/logging.h"

namespace tillerkv {

// An ordered map of disjoint written intervals, and a queue of the writes in version order for pruning.
class ConflictIndex::Implementation {
 public:
  Implementation(Version floor, std::size_t max_memory_bytes) : floor_(floor), max_memory_bytes_(max_memory_bytes) {}

  // Returns a version above `snapshot_version` at which `range` was written, or 0.
  Version find_write(const ReadRange& range, Version snapshot_version) const {
    auto interval = intervals_.upper_bound(range.begin);
    if (interval != intervals_.begin()) {
      const Interval& previous = std::prev(interval)->second;
      if (previous.version > snapshot_version && previous.end > range.begin) return previous.version;
    }
    for (; interval != intervals_.end() && interval->first < range.end; ++interval) {
      if (interval->second.version > snapshot_version) return interval->second.version;
    }
    return 0;
  }

  void add_write(KeyRange range, Version version) {
    if (range.begin >= range.end) return;
    split_interval(range.begin);
    split_interval(range.end);
    const auto next = intervals_.erase(intervals_.lower_bound(range.begin), intervals_.lower_bound(range.end));
    intervals_.emplace_hint(next, range.begin, Interval{range.end, version});
    memory_bytes_ += estimate_bytes(range);
    writes_.push_back({std::move(range), version});
    while (memory_bytes_ > max_memory_bytes_) remove_oldest_write();
    for (int step = 0; step < 2 && !writes_.empty() && writes_.front().version <= floor_; ++step) remove_oldest_write();
  }

  void raise_floor(Version version) { floor_ = std::max(floor_, version); }
  Version get_floor() const { return floor_; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Interval {
    std::string end;
    Version version;
  };
  struct Write {
    KeyRange range;
    Version version;
  };

  static std::size_t estimate_bytes(const KeyRange& range) { return 200 + 2 * (range.begin.size() + range.end.size()); }

  void split_interval(const std::string& key) {
    const auto next = intervals_.lower_bound(key);
    if (next == intervals_.begin()) return;
    Interval& previous = std::prev(next)->second;
    if (previous.end <= key) return;
    intervals_.emplace_hint(next, key, previous);
    previous.end = key;
  }

  void remove_oldest_write() {
    const Write& write = writes_.front();
    raise_floor(write.version);
    auto interval = intervals_.lower_bound(write.range.begin);
    while (interval != intervals_.end() && interval->first < write.range.end) {
      interval = interval->second.version <= floor_ ? intervals_.erase(interval) : std::next(interval);
    }
    memory_bytes_ -= estimate_bytes(write.range);
    writes_.pop_front();
  }

  Version floor_;
  std::size_t max_memory_bytes_;
  std::size_t memory_bytes_ = 0;
  std::map<std::string, Interval, std::less<>> intervals_;
  std::deque<Write> writes_;
};

ConflictIndex::ConflictIndex(Version floor, std::size_t max_memory_bytes)
    : implementation_(std::make_unique<Implementation>(floor, max_memory_bytes)) {}

ConflictIndex::~ConflictIndex() = default;

std::optional<ConflictIndex::Conflict> ConflictIndex::find_conflict(std::string_view reads,
                                                                    Version snapshot_version) const {
  std::optional<Conflict> conflict;
  visit_read_ranges(reads, [&](const ReadRange& range) {
    if (conflict || (!range.end.empty() && range.begin >= range.end)) return;
    if (const Version version = implementation_->find_write(range, snapshot_version)) conflict = {range, version};
  });
  return conflict;
}

void ConflictIndex::add_writes(std::string_view mutations, Version version) {
  visit_mutations(mutations, [&](const Mutation& mutation) {
    const bool is_range = mutation.type == MutationType::clear_range;
    implementation_->add_write(
        {std::string(mutation.key), is_range ? std::string(mutation.operand) : get_successor_key(mutation.key)},
        version);
  });
}

void ConflictIndex::raise_floor(Version version) { implementation_->raise_floor(version); }
Version ConflictIndex::get_floor() const { return implementation_->get_floor(); }
std::size_t ConflictIndex::get_memory_bytes() const { return implementation_->get_memory_bytes(); }

}  // namespace tillerkv
