#pragma once

#include <deque>
#include <span>
#include <vector>

#include "log.pb.h"
#include "protocol/log_record.h"

namespace tillerkv {

// The log of one epoch's writer: the epochs that it adopted, its newest records, and the commit point, which nothing
// else advances. Performs no I/O. The record getters require a record; from `epoch_start` on, there always is one.
class EpochLog {
 public:
  // `adopted_tail` is empty, or ends with the last record of `adopted`. The caller appends `epoch_start` next.
  EpochLog(std::uint64_t epoch, const proto::LogStatus& adopted, std::span<const LogRecordPtr> adopted_tail,
           std::size_t max_retained_bytes);

  // Requires: `record` belongs to this epoch, and follows the last record.
  void append_record(LogRecordPtr record);
  // Reports that a quorum durably holds this log through `index`. Returns whether the commit point has advanced.
  bool commit_records(std::uint64_t index);
  void advance_trim_index(std::uint64_t index) { trim_index_ = std::max(trim_index_, index); }

  std::uint64_t get_epoch() const { return epoch_start_.epoch; }
  const RecordHeader& get_epoch_start() const { return epoch_start_; }
  std::span<const proto::EpochSpan> get_epochs() const { return epochs_; }
  // Returns the epoch of record `index`, or 0 if the adopted log had trimmed it. A replica ignores that of a committed
  // one.
  std::uint64_t find_epoch(std::uint64_t index) const;
  // Whether `epoch_start` is committed, which creates the lease (I3).
  bool is_established() const { return commit_point_.index >= epoch_start_.index; }
  const CommitPoint& get_commit_point() const { return commit_point_; }
  std::uint64_t get_commit_index() const { return commit_point_.index; }
  // The replicas may discard the records through this index.
  std::uint64_t get_trim_index() const { return trim_index_; }

  // These three count the records of this epoch.
  std::uint64_t get_appended_bytes() const { return appended_bytes_; }
  std::uint64_t get_committed_bytes() const { return committed_bytes_; }
  std::uint64_t get_uncommitted_bytes() const { return appended_bytes_ - committed_bytes_; }

  // The oldest record in memory. No uncommitted record of this epoch is evicted.
  std::uint64_t get_first_index() const { return records_.front()->get_header().index; }
  const RecordHeader& get_last() const { return records_.back()->get_header(); }
  // Requires: `index` is from get_first_index() through get_last().index.
  const LogRecord& get_record(std::uint64_t index) const { return *records_.at(index - get_first_index()); }
  // Returns the size of the records from `first_index` through `last_index`.
  std::size_t count_bytes(std::uint64_t first_index, std::uint64_t last_index) const;

 private:
  std::size_t max_retained_bytes_;
  RecordHeader epoch_start_;
  std::vector<proto::EpochSpan> epochs_;
  std::deque<LogRecordPtr> records_;
  std::size_t retained_bytes_ = 0;
  CommitPoint commit_point_;
  std::uint64_t trim_index_ = 0;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t committed_bytes_ = 0;
};

}  // namespace tillerkv
