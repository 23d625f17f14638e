#include "leader/conflict/read_check.h"

#include <algorithm>

namespace tillerkv::conflict {
namespace {

// A run is scanned if it has fewer bytes for each read, which is about two keys. Otherwise each read is searched in it.
constexpr std::size_t kMaxScannedBytesPerRead = 32;

// Returns whether `range` has a key at or above `key`.
bool reaches_key(const ReadRange& range, std::string_view key) {
  return range.end.empty() ? range.begin >= key : range.end > key;
}

}  // namespace

bool ReadCheck::parse_read(Work& work) {
  if (reader_.is_at_end()) return false;
  const ReadRange range{reader_.read_string(), reader_.read_string()};
  work += 4 * estimate_comparison(range);
  if (!reaches_key(range, range.begin)) return true;
  std::size_t last_ending_index = parsed_reads_.size();
  if (!parsed_reads_.empty()) {
    const std::size_t previous_index = parsed_reads_.back().last_ending_index;
    if (reaches_key(parsed_reads_[previous_index].range, range.end.empty() ? range.begin : range.end)) {
      last_ending_index = previous_index;
    }
  }
  parsed_reads_.push_back({range, last_ending_index});
  return true;
}

void ReadCheck::check_write(const ReadRange& written, Version version, Work& work) {
  work += estimate_comparison(written);
  if (conflict_ || version <= snapshot_version_) return;
  work += estimate_search(written);
  const auto first_above = std::ranges::partition_point(
      parsed_reads_, [&](const Read& read) { return reaches_key(written, read.range.begin); });
  if (first_above == parsed_reads_.begin()) return;
  const ReadRange& range = parsed_reads_[std::prev(first_above)->last_ending_index].range;
  if (reaches_key(range, written.begin)) report_conflict({range, version});
}

void ReadCheck::search_history(const ClearedRanges& cleared_ranges, Work& work) {
  if (!are_cleared_ranges_searched_) {
    are_cleared_ranges_searched_ =
        !cleared_ranges.has_write_after(snapshot_version_) ||
        !search_next_read(
            [&](const ReadRange& range) { return cleared_ranges.find_write(range.begin, snapshot_version_); }, work);
  } else if (!history_->unsorted.empty()) {
    if (!scan_next_write(*history_->unsorted.back(), work)) history_->unsorted.pop_back();
  } else if (!history_->sorted.empty()) {
    if (!advance_in_run(*history_->sorted.back(), work)) history_->sorted.pop_back();
  } else {
    is_complete_ = true;
  }
}

bool ReadCheck::advance_in_run(const SortedRun& run, Work& work) {
  if (run.get_memory_bytes() < kMaxScannedBytesPerRead * parsed_reads_.size()) return scan_next_write(run, work);
  return search_next_read(
      [&](const ReadRange& range) {
        work += run.estimate_range_scan(range, snapshot_version_);
        return run.find_write(range, snapshot_version_);
      },
      work);
}

template <typename Search>
bool ReadCheck::search_next_read(Search search, Work& work) {
  if (next_index_ == parsed_reads_.size()) {
    next_index_ = 0;
    return false;
  }
  const ReadRange& range = parsed_reads_[next_index_++].range;
  work += estimate_search(range);
  if (const Version version = search(range)) report_conflict({range, version});
  return true;
}

bool ReadCheck::scan_next_write(const UnsortedRun& run, Work& work) {
  if (next_index_ == run.writes.size()) {
    next_index_ = 0;
    return false;
  }
  const RunEntry& write = run.writes[next_index_++];
  check_write({write.suffix}, write.version, work);
  return true;
}

bool ReadCheck::scan_next_write(const SortedRun& run, Work& work) {
  if (!cursor_) cursor_.emplace(run, 0, 0);
  RunEntry entry{};
  if (!cursor_->read_entry(entry)) {
    cursor_.reset();
    return false;
  }
  cursor_key_.resize(entry.shared_size);
  cursor_key_ += entry.suffix;
  check_write({cursor_key_}, entry.version, work);
  return true;
}

void ReadCheck::report_conflict(const Conflict& conflict) {
  conflict_ = conflict;
  is_complete_ = true;
}

}  // namespace tillerkv::conflict
