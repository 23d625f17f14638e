#include "table/log/storage/record_index.h"

#include <algorithm>

namespace tillerkv {
namespace {

// Bounds one read of a file in which small records are padded to whole blocks.
constexpr std::uint64_t kMaxPaddingBytes = 8 << 20;

}  // namespace

void RecordIndex::add_records(Run frame) {
  const std::scoped_lock lock(mutex_);
  if (!runs_.empty() && frame.first_index > runs_.back().get_end_index()) runs_.clear();
  for (; !runs_.empty() && runs_.back().first_index >= frame.first_index; runs_.pop_back()) {
    const Run& replaced = runs_.back();
    frame.has_replaced_prefix |= replaced.segment_generation == frame.segment_generation &&
                                 (replaced.has_replaced_prefix || replaced.first_index > frame.first_index);
  }
  if (!runs_.empty()) {
    Run& last = runs_.back();
    last.locations.resize(frame.first_index - last.first_index);
    if (last.segment_generation == frame.segment_generation) {
      last.locations.insert(last.locations.end(), frame.locations.begin(), frame.locations.end());
      return;
    }
  }
  runs_.push_back(std::move(frame));
}

void RecordIndex::remove_segments_before(std::uint64_t segment_generation) {
  const std::scoped_lock lock(mutex_);
  while (!runs_.empty() && runs_.front().segment_generation < segment_generation) runs_.pop_front();
}

void RecordIndex::replace_segment(Run segment) {
  const std::scoped_lock lock(mutex_);
  const auto run = std::ranges::find(runs_, segment.segment_generation, &Run::segment_generation);
  *run = std::move(segment);
  runs_.erase(run + 1, std::ranges::find(run + 1, runs_.end(), run->get_end_index(), &Run::first_index));
}

std::uint64_t RecordIndex::get_first_index() const {
  const std::scoped_lock lock(mutex_);
  return runs_.empty() ? 0 : runs_.front().first_index;
}

std::optional<IndexRange> RecordIndex::find_segment_records(std::uint64_t index) const {
  const std::scoped_lock lock(mutex_);
  const auto run = std::ranges::upper_bound(runs_, index, std::less<>(), &Run::get_end_index);
  if (run == runs_.end() || index < run->first_index) return std::nullopt;
  return IndexRange{run->first_index, run->get_end_index() - 1};
}

std::optional<IndexRange> RecordIndex::find_rewrite_range(std::uint64_t index) const {
  const std::scoped_lock lock(mutex_);
  const auto run = std::ranges::upper_bound(runs_, index, std::less<>(), &Run::get_end_index);
  if (run == runs_.end() || index < run->first_index) return std::nullopt;
  const auto end = std::ranges::find(run + 1, runs_.end(), false, &Run::has_replaced_prefix);
  return IndexRange{run->first_index, std::prev(end)->get_end_index() - 1};
}

std::optional<std::uint64_t> RecordIndex::find_segment_after(std::uint64_t index) const {
  const std::scoped_lock lock(mutex_);
  const auto run = std::ranges::partition_point(runs_, [&](auto& entry) { return entry.get_end_index() - 1 <= index; });
  return run == runs_.end() ? std::nullopt : std::optional(run->segment_generation);
}

std::optional<RecordIndex::Run> RecordIndex::find_last_record(std::uint64_t segment_generation) const {
  const std::scoped_lock lock(mutex_);
  const auto end = std::ranges::upper_bound(runs_, segment_generation, std::less<>(), &Run::segment_generation);
  if (end == runs_.begin()) return std::nullopt;
  const Run& run = *std::prev(end);
  return Run{run.segment_generation, run.file, run.get_end_index() - 1, {run.locations.back()}};
}

std::optional<RecordIndex::Run> RecordIndex::find_records(std::uint64_t first_index, std::size_t max_bytes) const {
  const std::scoped_lock lock(mutex_);
  const auto run = std::ranges::upper_bound(runs_, first_index, std::less<>(), &Run::get_end_index);
  if (run == runs_.end() || first_index < run->first_index) return std::nullopt;
  Run result{run->segment_generation, run->file, first_index};
  std::uint64_t total_bytes = 0;
  for (const RecordLocation& location : std::span(run->locations).subspan(first_index - run->first_index)) {
    if (!result.locations.empty() &&
        (total_bytes >= max_bytes || location.offset - result.locations[0].offset - total_bytes > kMaxPaddingBytes)) {
      break;
    }
    result.locations.push_back(location);
    total_bytes += location.size;
  }
  return result;
}

}  // namespace tillerkv
