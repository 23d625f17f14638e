#include "table/log/log_index.h"

#include <ranges>

#include "common/logging.h"
#include "runtime/file_system.h"

namespace tillerkv {

proto::LogBase create_base(const RecordHeader& header, const proto::Topology* topology) {
  proto::LogBase base;
  encode_point(header.get_point(), *base.mutable_point());
  base.set_history_time_ms(header.history_time_ms);
  base.set_commit_time_ms(header.commit_time_ms);
  if (topology) *base.mutable_topology() = *topology;
  return base;
}

const RecordHeader& LogIndex::get_header(std::uint64_t index) const {
  return index == base_.index ? base_ : get_entry(index).header;
}

std::uint64_t LogIndex::get_end_offset(std::uint64_t index) const {
  return index == base_.index ? base_offset_ : get_entry(index).end_offset;
}

bool LogIndex::contains_position(std::uint64_t epoch, std::uint64_t index) const {
  return index >= base_.index && index <= get_last().index && get_header(index).epoch == epoch;
}

proto::LogBase LogIndex::describe_base(std::uint64_t index) const {
  return create_base(get_header(index), find_topology(index).get());
}

void LogIndex::describe_log(proto::LogStatus& status) const {
  status.set_base_index(base_.index);
  status.set_last_index(get_last().index);
  status.set_last_version(get_last().last_version);
  status.set_last_history_time_ms(get_last().history_time_ms);
  status.set_last_commit_time_ms(get_last().commit_time_ms);
  for (const RecordHeader* first = &base_; first != nullptr;) {
    proto::EpochSpan& span = *status.add_epochs();
    span.set_epoch(first->epoch);
    span.set_first_index(first->index);
    const auto next =
        std::ranges::upper_bound(entries_, first->epoch, {}, [](const Entry& entry) { return entry.header.epoch; });
    first = next == entries_.end() ? nullptr : &next->header;
  }
  if (const TopologyPtr topology = find_topology(get_last().index)) *status.mutable_topology() = *topology;
}

LogRecordPtr LogIndex::find_cached_record(std::uint64_t index) const {
  return index >= first_cached_index_ && index <= get_last().index ? get_entry(index).record : nullptr;
}

std::uint64_t LogIndex::find_tail_start(std::uint64_t last_index, std::uint64_t max_bytes) const {
  const std::uint64_t end_offset = get_end_offset(last_index);
  return *std::ranges::partition_point(std::views::iota(base_.index, last_index + 1), [&](std::uint64_t index) {
    return end_offset - get_end_offset(index) > max_bytes;
  });
}

std::uint64_t LogIndex::find_record_after(Version version) const {
  const auto entry =
      std::ranges::upper_bound(entries_, version, {}, [](const Entry& entry) { return entry.header.last_version; });
  return base_.index + 1 + (entry - entries_.begin());
}

void LogIndex::put_record(const LogRecordPtr& record, const TopologyPtr& topology) {
  const std::uint64_t index = record->get_header().index;
  CHECK_LT(base_.index, index);
  CHECK_LE(index, get_last().index + 1);
  entries_.resize(index - base_.index - 1);
  topologies_.truncate_changes(index);
  // Each write is padded to a block, so this also bounds the disk space of many small records.
  const std::uint64_t size = std::max(record->get_bytes().size(), kBlockBytes);
  entries_.push_back({record->get_header(), get_end_offset(index - 1) + size, record});
  if (record->changes_topology()) topologies_.add_change(record, topology);
  first_cached_index_ = std::min(first_cached_index_, index);
}

void LogIndex::put_summarized_record(const LogRecordPtr& record, std::size_t full_bytes) {
  put_record(record, /*topology=*/nullptr);
  const std::uint64_t index = record->get_header().index;
  entries_.back().end_offset = get_end_offset(index - 1) + std::max(full_bytes, kBlockBytes);
  evict_records(index, 0);
}

void LogIndex::trim_to_base(const proto::LogBase& base) {
  const std::uint64_t index = base.point().index();
  base_offset_ = get_end_offset(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(index - base_.index));
  base_ = get_base_header(base);
  first_cached_index_ = std::max(first_cached_index_, index + 1);
  topologies_.set_base(index, base.has_topology() ? std::make_shared<proto::Topology>(base.topology()) : nullptr);
}

void LogIndex::reset_to_base(const proto::LogBase& base) {
  *this = {};
  base_.index = base.point().index();
  trim_to_base(base);
}

void LogIndex::evict_records(std::uint64_t last_index, std::uint64_t max_bytes) {
  const std::uint64_t end_offset = get_end_offset(get_last().index);
  while (first_cached_index_ <= last_index && end_offset - get_end_offset(first_cached_index_ - 1) > max_bytes) {
    entries_.at(first_cached_index_++ - base_.index - 1).record.reset();
  }
}

}  // namespace tillerkv
