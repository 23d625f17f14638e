#include "leader/conflict/conflict_index.h"

#include <algorithm>

#include "common/test_hooks.h"
#include "leader/conflict/cleared_ranges.h"
#include "leader/conflict/recent_writes.h"
#include "leader/conflict/run_history.h"

namespace tillerkv {

// Each written key goes into `recent_writes_`, which answers nearly all checks, and with its segment into `runs_`,
// which answers the rest. See journal/conflict-index.md.
class ConflictIndex::Implementation {
  using RecentWrites = conflict::RecentWrites;

 public:
  Implementation(Version floor, std::size_t max_memory_bytes, Executor executor)
      : floor_(floor),
        max_memory_bytes_(max_memory_bytes),
        runs_(max_memory_bytes / kBudgetFractionDivisor, std::move(executor)) {}

  std::optional<Conflict> find_conflict(std::string_view reads, Version snapshot_version) const {
    std::optional<Conflict> conflict;
    if (snapshot_version >= last_version_) return conflict;
    const RecentWrites::Sequence first_sequence = recent_writes_->find_first_sequence(snapshot_version);
    visit_read_ranges(reads, [&](const ReadRange& range) {
      if (conflict || (!range.end.empty() && range.begin >= range.end)) return;
      if (const Version version = find_write(range, snapshot_version, first_sequence)) conflict = {range, version};
    });
    return conflict;
  }

  void prefetch_reads(std::string_view reads) const {
    if (!recent_writes_) return;
    visit_read_ranges(reads, [&](const ReadRange& range) { recent_writes_->prefetch_slots(range.begin); });
  }

  void add_writes(std::string_view mutations, Version version) {
    visit_mutations(mutations, [&](const Mutation& mutation) {
      if (mutation.type == MutationType::clear_range) {
        if (mutation.key >= mutation.operand) return;
        cleared_ranges_.add_range(mutation.key, mutation.operand, version);
        prune_cleared_ranges();
        enforce_budget();
      }
      add_key(mutation.key, version);
    });
    prune_cleared_ranges();
    enforce_budget();
  }

  void raise_floor(Version version) { floor_ = std::max(floor_, version); }
  Version get_floor() const { return floor_; }

  std::size_t get_memory_bytes() const {
    return (recent_writes_ ? recent_writes_->get_capacity() * RecentWrites::kBytesPerEntry : 0) +
           runs_.get_memory_bytes() + cleared_ranges_.get_memory_bytes();
  }

 private:
  // The ring, and the output of a merge, each take at most this fraction of the budget.
  static constexpr std::size_t kBudgetFractionDivisor = 8;
  // A clear_range adds at most two intervals.
  static constexpr int kPrunedIntervalsPerStep = 3;

  Version find_write(const ReadRange& range, Version snapshot_version, RecentWrites::Sequence first_sequence) const {
    if (const Version version = cleared_ranges_.find_write(range.begin, snapshot_version)) return version;
    if (const std::optional<Version> version = recent_writes_->search_chain(range, snapshot_version, first_sequence)) {
      if (*version != 0 || snapshot_version >= recent_writes_->get_floor()) return *version;
      count_probe("conflict_check_of_old_snapshot");
      return runs_.find_write(range, snapshot_version, recent_writes_->get_floor());
    }
    if (const Version version = runs_.find_write(range, snapshot_version, last_version_)) return version;
    return recent_writes_->scan_segment(range, snapshot_version, first_sequence);
  }

  void add_key(std::string_view key, Version version) {
    if (!recent_writes_) {
      next_ring_buffer_.emplace(RecentWrites::kMinCapacity * RecentWrites::kBytesPerEntry);
      grow_ring();
    }
    if (!recent_writes_->has_space(key.size(), version)) seal_segment();
    recent_writes_->add_write(key, version);
    last_version_ = version;
    runs_.advance_merges(key.size());
  }

  void seal_segment() {
    // Two, because a run of the last level may be as small as a segment's.
    runs_.remove_expired_run(floor_);
    runs_.remove_expired_run(floor_);
    runs_.add_run(recent_writes_->copy_segment());
    if (recent_writes_->is_in_last_segment() && next_ring_buffer_) {
      grow_ring();
    } else {
      recent_writes_->start_segment();
    }
    enforce_budget();
  }

  // The ring grows with use, so that a small index is cheap. The runs hold all of the previous ring's writes.
  void grow_ring() {
    recent_writes_.emplace(std::move(*next_ring_buffer_), last_version_);
    next_ring_buffer_.reset();
    const std::size_t next_capacity = 2 * recent_writes_->get_capacity();
    const std::size_t next_bytes = next_capacity * RecentWrites::kBytesPerEntry;
    if (next_capacity <= RecentWrites::kMaxCapacity && next_bytes <= max_memory_bytes_ / kBudgetFractionDivisor) {
      next_ring_buffer_.emplace(next_bytes);
    }
  }

  void prune_cleared_ranges() {
    for (int count = 0; count < kPrunedIntervalsPerStep; ++count) {
      const std::optional<Version> version = cleared_ranges_.get_oldest_version();
      if (!version || *version > floor_) return;
      cleared_ranges_.remove_oldest_interval();
    }
  }

  void enforce_budget() {
    while (get_memory_bytes() > max_memory_bytes_) {
      const std::optional<Version> run_version = runs_.get_oldest_version();
      const std::optional<Version> range_version = cleared_ranges_.get_oldest_version();
      if (run_version && (!range_version || *run_version <= *range_version)) {
        raise_floor(*run_version);
        runs_.remove_oldest_run();
      } else if (range_version) {
        raise_floor(*range_version);
        cleared_ranges_.remove_oldest_interval();
      } else {
        return;
      }
      count_probe("conflict_history_exceeds_budget");
    }
  }

  Version floor_;
  std::size_t max_memory_bytes_;
  Version last_version_ = 0;
  // Created by the first write.
  std::optional<RecentWrites> recent_writes_;
  std::optional<conflict::Buffer> next_ring_buffer_;
  conflict::RunHistory runs_;
  conflict::ClearedRanges cleared_ranges_;
};

ConflictIndex::ConflictIndex(Version floor, std::size_t max_memory_bytes, Executor executor)
    : implementation_(std::make_unique<Implementation>(floor, max_memory_bytes, std::move(executor))) {}

ConflictIndex::~ConflictIndex() = default;

std::optional<ConflictIndex::Conflict> ConflictIndex::find_conflict(std::string_view reads,
                                                                    Version snapshot_version) const {
  return implementation_->find_conflict(reads, snapshot_version);
}

void ConflictIndex::prefetch_reads(std::string_view reads) const { implementation_->prefetch_reads(reads); }

void ConflictIndex::add_writes(std::string_view mutations, Version version) {
  implementation_->add_writes(mutations, version);
}

void ConflictIndex::raise_floor(Version version) { implementation_->raise_floor(version); }
Version ConflictIndex::get_floor() const { return implementation_->get_floor(); }
std::size_t ConflictIndex::get_memory_bytes() const { return implementation_->get_memory_bytes(); }

}  // namespace tillerkv
