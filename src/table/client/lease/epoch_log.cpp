#include "table/client/lease/epoch_log.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"

namespace tillerkv {

EpochLog::EpochLog(std::uint64_t epoch, const proto::LogStatus& adopted, std::span<const LogRecordPtr> adopted_tail,
                   std::size_t max_retained_bytes)
    : max_retained_bytes_(max_retained_bytes),
      epoch_start_{epoch,
                   adopted.last_index() + 1,
                   adopted.last_version(),
                   adopted.last_history_time_ms(),
                   adopted.last_commit_time_ms(),
                   get_cluster_version(adopted.topology())},
      epochs_(adopted.epochs().begin(), adopted.epochs().end()),
      records_(adopted_tail.begin(), adopted_tail.end()) {
  // The record that raises the version may be uncommitted, so that no notice has announced it.
  require_cluster_version(adopted.topology(), "the adopted log");
  if (!epochs_.empty()) CHECK_LT(epochs_.back().epoch(), epoch);
  epochs_.emplace_back().set_epoch(epoch);
  epochs_.back().set_first_index(epoch_start_.index);
  for (const LogRecordPtr& record : records_) retained_bytes_ += record->get_bytes().size();
}

void EpochLog::append_record(LogRecordPtr record) {
  const RecordHeader& header = record->get_header();
  CHECK_EQ(header.epoch, get_epoch());
  if (!records_.empty()) {
    CHECK_EQ(header.index, get_last().index + 1);
    CHECK_LE(get_last().last_version, header.last_version);
  }
  appended_bytes_ += record->get_bytes().size();
  retained_bytes_ += record->get_bytes().size();
  records_.push_back(std::move(record));
}

bool EpochLog::commit_records(std::uint64_t index) {
  CHECK_LE(index, get_last().index);
  if (index <= commit_point_.index) return false;
  if (index < epoch_start_.index) {
    // A quorum of copies does not commit a record of an earlier epoch: a log with a later epoch can still replace it.
    if (!is_safeguard_enabled("figure_8")) commit_point_.index = index;
    return false;
  }
  committed_bytes_ += count_bytes(std::max(commit_point_.index + 1, epoch_start_.index), index);
  commit_point_ = get_record(index).get_header().get_point();
  CHECK_EQ(commit_point_.epoch, get_epoch());
  for (; retained_bytes_ > max_retained_bytes_ && get_first_index() < index; records_.pop_front()) {
    retained_bytes_ -= records_.front()->get_bytes().size();
  }
  return true;
}

std::uint64_t EpochLog::find_epoch(std::uint64_t index) const {
  const auto later = std::ranges::upper_bound(epochs_, index, {}, &proto::EpochSpan::first_index);
  return later == epochs_.begin() ? 0 : std::prev(later)->epoch();
}

std::size_t EpochLog::count_bytes(std::uint64_t first_index, std::uint64_t last_index) const {
  std::size_t bytes = 0;
  for (std::uint64_t index = first_index; index <= last_index; ++index) bytes += get_record(index).get_bytes().size();
  return bytes;
}

}  // namespace tillerkv
