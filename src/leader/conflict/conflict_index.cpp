#include "leader/conflict/conflict_index.h"

#include <algorithm>

#include "common/test_hooks.h"
#include "leader/conflict/cleared_ranges.h"
#include "leader/conflict/recent_writes.h"
#include "leader/conflict/run_history.h"
#include "leader/conflict/write_backlog.h"
#include "leader/conflict/write_filter.h"

namespace tillerkv {

// Each written key goes into `recent_writes_`, which answers nearly all checks, and with its segment into `runs_`,
// which answers the rest, and `filter_`, which spares old snapshots most of both searches.
// See journal/conflict-index.md.
class ConflictIndex::Implementation {
  using RecentWrites = conflict::RecentWrites;
  using Work = conflict::Work;

 public:
  Implementation(Version floor, std::size_t max_memory_bytes, Executor executor, Work step_work)
      : step_work_(step_work),
        floor_(floor),
        max_memory_bytes_(max_memory_bytes),
        executor_(std::move(executor)),
        runs_(max_memory_bytes / kBudgetFractionDivisor, executor_) {}

  std::optional<Conflict> find_conflict(std::string_view reads, Version snapshot_version) {
    // The budget is not enforced here, because the caller may have compared the floor already.
    if (has_backlog()) insert_backlog(backlog_.get_work());
    for (const auto& weak_check : checks_) {
      const CheckPointer check = weak_check.lock();
      if (check && check->is_complete() && check->get_reads().data() == reads.data() &&
          check->get_reads().size() == reads.size() && check->get_snapshot_version() == snapshot_version) {
        return check->get_conflict();
      }
    }
    return search_reads(reads, snapshot_version, std::numeric_limits<Work>::max());
  }

  bool prove_reads_current(std::string_view reads, HashedReads hashes, Version max_version) {
    if (has_backlog() || !recent_writes_) return false;
    work_ += kHashedReadWork * std::ssize(hashes);
    ByteReader reader(reads);
    std::size_t parsed_count = 0;
    for (std::size_t index = 0; index < hashes.size();) {
      const Version version = hashes[index].snapshot_version;
      if (version < floor_ || version > max_version) return false;
      const std::optional<RecentWrites::Sequence> filter_end = find_filter_end(version);
      const bool is_covered =
          (filter_end || version >= recent_writes_->get_floor()) && !cleared_ranges_.has_write_after(version);
      const auto first_sequence = filter_end ? *filter_end : recent_writes_->find_first_sequence(version);
      for (; index < hashes.size() && hashes[index].snapshot_version == version; ++index) {
        const std::uint64_t hash = hashes[index].hash;
        if (is_covered && hash != conflict::kInitialHash && !recent_writes_->may_have_write(hash, first_sequence) &&
            !(filter_end && filter_->may_have_write(hash, version))) {
          continue;
        }
        ReadRange range;
        for (; parsed_count <= index; ++parsed_count) range = {reader.read_string(), reader.read_string()};
        if (version < last_version_ && find_write(range, version) != 0) return false;
      }
    }
    return true;
  }

  bool can_check_in_one_step(std::string_view reads, Version snapshot_version) {
    const Work work_limit = work_ + step_work_;
    search_reads(reads, snapshot_version, work_limit);
    return work_ < work_limit && backlog_.is_empty();
  }

  bool advance_check(const CheckPointer& check) {
    for (const Work work_limit = work_ + step_work_; work_ < work_limit && !check->is_complete();) {
      if (check->has_history()) {
        check->search_history(cleared_ranges_, work_);
      } else if (!check->parse_read(work_)) {
        register_check(check);
      }
    }
    return check->is_complete();
  }

  void prefetch_reads(HashedReads hashes) const {
    if (!recent_writes_) return;
    for (const conflict::HashedRead& read : hashes) {
      recent_writes_->prefetch_slot(read.hash);
      if (read.snapshot_version < unfiltered_version_) filter_->prefetch_block(read.hash);
    }
  }

  void prefetch_writes(HashedWrites hashes) const {
    if (!recent_writes_) return;
    for (const conflict::HashedWrite& write : hashes) recent_writes_->prefetch_slots(write);
  }

  void add_writes(std::string_view mutations, Version version, HashedWrites hashes) {
    if (!hashes.empty() && backlog_.is_empty() && checks_.empty()) {
      for (const conflict::HashedWrite& write : hashes) {
        const std::string_view key(&mutations[write.key_offset], write.key_size);
        work_ += conflict::estimate_insertion({MutationType::set, key, {}});
        add_key(key, write, version);
      }
    } else {
      add_packed_writes(mutations, version);
    }
    prune_cleared_ranges();
    enforce_budget();
  }

  bool has_backlog() const { return !backlog_.is_empty(); }

  void advance_backlog() {
    for (const Work work_limit = work_ + step_work_; work_ < work_limit && has_backlog();) insert_backlog(1);
    enforce_budget();
  }

  Work get_total_work() const { return work_; }
  void raise_floor(Version version) { floor_ = std::max(floor_, version); }
  Version get_floor() const { return floor_; }

  std::size_t get_memory_bytes() const {
    return (recent_writes_ ? recent_writes_->get_capacity() * RecentWrites::kBytesPerEntry : 0) +
           (filter_ ? filter_->get_memory_bytes() : 0) + runs_.get_memory_bytes() + cleared_ranges_.get_memory_bytes();
  }

 private:
  // The ring, and the output of a merge, each take at most this fraction of the budget.
  static constexpr std::size_t kBudgetFractionDivisor = 8;
  static constexpr std::size_t kFilterBudgetDivisor = 32;
  // The chains of a snapshot within this fraction of the ring are cheaper than the filter.
  static constexpr std::size_t kUnfilteredRingDivisor = 16;
  // A quarter of the largest ring. With more segments waiting for the filter, the executor lags.
  static constexpr std::size_t kMaxQueuedSegmentCount = 32;
  static constexpr Work kHashedReadWork = 10;
  // A clear_range adds at most two intervals.
  static constexpr int kPrunedIntervalsPerStep = 3;
  // More than the writes of any one valid request.
  static constexpr Work kMaxBacklogWork = 100'000'000;

  // Stops, with an incomplete answer, once work_ reaches `work_limit`.
  std::optional<Conflict> search_reads(std::string_view reads, Version snapshot_version, Work work_limit) {
    if (snapshot_version >= last_version_) return std::nullopt;
    for (ByteReader reader(reads); !reader.is_at_end() && work_ < work_limit;) {
      const ReadRange range{reader.read_string(), reader.read_string()};
      if (const Version version = find_write(range, snapshot_version)) return Conflict{range, version};
    }
    return std::nullopt;
  }

  // If the filter should answer for `snapshot_version`, returns the sequence from which the ring has the writes that
  // the filter lacks.
  std::optional<RecentWrites::Sequence> find_filter_end(Version snapshot_version) const {
    if (snapshot_version >= unfiltered_version_) return std::nullopt;
    const RecentWrites::Sequence sequence = filter_->get_end_sequence();
    return sequence >= recent_writes_->get_oldest_sequence() ? std::optional(sequence) : std::nullopt;
  }

  Version find_write(const ReadRange& range, Version snapshot_version) {
    work_ += 4 * conflict::estimate_comparison(range);
    if (!range.end.empty() && range.begin >= range.end) return 0;
    if (cleared_ranges_.has_write_after(snapshot_version)) work_ += conflict::estimate_search(range) / 2;
    if (const Version version = cleared_ranges_.find_write(range.begin, snapshot_version)) return version;
    const std::optional<RecentWrites::Sequence> filter_end = find_filter_end(snapshot_version);
    if (const auto hash = filter_end ? conflict::hash_range(range) : std::nullopt;
        hash && !filter_->may_have_write(*hash, snapshot_version)) {
      if (const auto version = recent_writes_->search_chain(range, snapshot_version, *filter_end, work_))
        return *version;
    }
    const RecentWrites::Sequence first_sequence = recent_writes_->find_first_sequence(snapshot_version);
    if (const auto version = recent_writes_->search_chain(range, snapshot_version, first_sequence, work_)) {
      if (*version != 0 || snapshot_version >= recent_writes_->get_floor()) return *version;
      count_probe("conflict_check_of_old_snapshot");
      return runs_.find_write(range, snapshot_version, recent_writes_->get_floor(), work_);
    }
    if (const Version version = runs_.find_write(range, snapshot_version, last_version_, work_)) return version;
    return recent_writes_->scan_segment(range, snapshot_version, first_sequence, work_);
  }

  void add_packed_writes(std::string_view mutations, Version version) {
    const Work work_limit = work_ + step_work_;
    const Work old_backlog_work = backlog_.get_work();
    visit_mutations(mutations, [&](const Mutation& mutation) {
      if (mutation.type == MutationType::clear_range && mutation.key >= mutation.operand) return;
      if (work_ < work_limit && backlog_.is_empty()) return insert_write(mutation, version);
      backlog_.push_write(mutation, version);
    });
    if (old_backlog_work > 0) {
      // Small writes shorten the backlog. Large ones lengthen it, up to its limit.
      const Work added_work = backlog_.get_work() - old_backlog_work;
      insert_backlog(std::max(std::min(2 * added_work, step_work_), backlog_.get_work() - kMaxBacklogWork));
    }
  }

  void register_check(const CheckPointer& check) {
    conflict::RunList history = runs_.list_runs(check->get_snapshot_version());
    if (recent_writes_ && !recent_writes_->is_segment_empty()) {
      history.unsorted.push_back(std::make_shared<conflict::UnsortedRun>(recent_writes_->copy_segment()));
    }
    check->set_history(std::move(history));
    std::erase_if(checks_, [](const auto& other) { return other.expired(); });
    checks_.push_back(check);
  }

  void insert_backlog(Work work) {
    const Work remaining_work = backlog_.get_work() - work;
    while (!backlog_.is_empty() && backlog_.get_work() > remaining_work) {
      backlog_.pop_writes([this](const Mutation& mutation, Version version) { insert_write(mutation, version); });
    }
  }

  void insert_write(const Mutation& mutation, Version version) {
    const bool is_range = mutation.type == MutationType::clear_range;
    work_ += conflict::estimate_insertion(mutation);
    if (!checks_.empty()) report_write({mutation.key, is_range ? mutation.operand : ""}, version);
    if (is_range) {
      cleared_ranges_.add_range(mutation.key, mutation.operand, version);
      prune_cleared_ranges();
    }
    add_key(mutation.key, conflict::hash_write(mutation.key), version);
  }

  void report_write(const ReadRange& written, Version version) {
    std::erase_if(checks_, [&](const auto& weak_check) {
      const CheckPointer check = weak_check.lock();
      if (check) check->check_write(written, version, work_);
      return !check;
    });
  }

  void add_key(std::string_view key, const conflict::HashedWrite& write, Version version) {
    if (!recent_writes_) {
      next_ring_buffer_.emplace(RecentWrites::kMinCapacity * RecentWrites::kBytesPerEntry);
      grow_ring();
    }
    if (!recent_writes_->has_space(key.size(), version)) seal_segment();
    recent_writes_->add_write(key, write, version);
    last_version_ = version;
    runs_.advance_merges(key.size());
  }

  void seal_segment() {
    // Two, because a run of the last level may be as small as a segment's.
    runs_.remove_expired_run(floor_);
    runs_.remove_expired_run(floor_);
    const auto segment = std::make_shared<const conflict::UnsortedRun>(recent_writes_->copy_segment());
    if (recent_writes_->is_in_last_segment() && next_ring_buffer_) {
      grow_ring();
    } else {
      recent_writes_->start_segment();
      if (filter_) update_filter(segment);
    }
    runs_.add_run(segment);
  }

  void update_filter(std::shared_ptr<const conflict::UnsortedRun> segment) {
    unfiltered_version_ = recent_writes_->get_earlier_version(recent_writes_->get_capacity() / kUnfilteredRingDivisor);
    const std::size_t queued_count = filter_->queue_segment(std::move(segment), recent_writes_->get_segment_sequence());
    if (!executor_ || queued_count > kMaxQueuedSegmentCount) filter_->add_queued_segment();
    if (!executor_ || queued_count > 1) return;
    executor_([weak_filter = std::weak_ptr(filter_)] {
      for (const auto filter = weak_filter.lock(); filter && filter->add_queued_segment();) continue;
    });
  }

  // The ring grows with use, so that a small index is cheap. The runs hold all of the previous ring's writes.
  void grow_ring() {
    recent_writes_.emplace(std::move(*next_ring_buffer_), last_version_);
    next_ring_buffer_.reset();
    const std::size_t next_capacity = 2 * recent_writes_->get_capacity();
    const std::size_t next_bytes = next_capacity * RecentWrites::kBytesPerEntry;
    if (next_capacity <= RecentWrites::kMaxCapacity && next_bytes <= max_memory_bytes_ / kBudgetFractionDivisor) {
      next_ring_buffer_.emplace(next_bytes);
    } else {
      filter_ = std::make_shared<conflict::WriteFilter>(
          std::clamp(std::bit_floor(max_memory_bytes_ / kFilterBudgetDivisor), conflict::WriteFilter::kMinBytes,
                     conflict::WriteFilter::kMaxBytes));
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

  Work step_work_;
  Version floor_;
  std::size_t max_memory_bytes_;
  Version last_version_ = 0;
  // Created by the first write.
  std::optional<RecentWrites> recent_writes_;
  std::optional<conflict::Buffer> next_ring_buffer_;
  std::shared_ptr<conflict::WriteFilter> filter_;  // Created with the largest ring.
  Version unfiltered_version_ = 0;                 // Older snapshots use the filter. 0 without one.
  Executor executor_;
  conflict::RunHistory runs_;
  conflict::ClearedRanges cleared_ranges_;
  conflict::WriteBacklog backlog_{step_work_ / 8};
  std::vector<std::weak_ptr<conflict::ReadCheck>> checks_;
  Work work_ = 0;
};

ConflictIndex::ConflictIndex(Version floor, std::size_t max_memory_bytes, Executor executor, conflict::Work step_work)
    : implementation_(std::make_unique<Implementation>(floor, max_memory_bytes, std::move(executor), step_work)) {}

ConflictIndex::~ConflictIndex() = default;

std::optional<ConflictIndex::Conflict> ConflictIndex::find_conflict(std::string_view reads,
                                                                    Version snapshot_version) const {
  return implementation_->find_conflict(reads, snapshot_version);
}

bool ConflictIndex::prove_reads_current(std::string_view reads, HashedReads hashes, Version max_version) const {
  return implementation_->prove_reads_current(reads, hashes, max_version);
}

void ConflictIndex::prefetch_reads(HashedReads hashes) const { implementation_->prefetch_reads(hashes); }

void ConflictIndex::prefetch_writes(HashedWrites hashes) const { implementation_->prefetch_writes(hashes); }

void ConflictIndex::add_writes(std::string_view mutations, Version version, HashedWrites hashes) {
  implementation_->add_writes(mutations, version, hashes);
}

bool ConflictIndex::has_backlog() const { return implementation_->has_backlog(); }
void ConflictIndex::advance_backlog() { implementation_->advance_backlog(); }

bool ConflictIndex::can_check_in_one_step(std::string_view reads, Version snapshot_version) const {
  return implementation_->can_check_in_one_step(reads, snapshot_version);
}

ConflictIndex::CheckPointer ConflictIndex::create_check(std::string_view reads, Version snapshot_version) {
  return std::make_shared<conflict::ReadCheck>(reads, snapshot_version);
}

bool ConflictIndex::advance_check(const CheckPointer& check) { return implementation_->advance_check(check); }
conflict::Work ConflictIndex::get_total_work() const { return implementation_->get_total_work(); }
void ConflictIndex::raise_floor(Version version) { implementation_->raise_floor(version); }
Version ConflictIndex::get_floor() const { return implementation_->get_floor(); }
std::size_t ConflictIndex::get_memory_bytes() const { return implementation_->get_memory_bytes(); }

}  // namespace tillerkv
