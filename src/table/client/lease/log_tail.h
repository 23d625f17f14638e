#pragma once

#include <deque>

#include "protocol/log_record.h"

namespace tillerkv {

// The newest records of the lease holder's log, in memory. The getters require at least one record.
class LogTail {
 public:
  std::uint64_t get_first_index() const { return records_.front()->get_header().index; }
  const RecordHeader& get_last() const { return records_.back()->get_header(); }
  // Requires: `index` is from get_first_index() through get_last().index.
  const LogRecord& get_record(std::uint64_t index) const { return *records_.at(index - get_first_index()); }

  // Returns the size of the records from `first_index` through `last_index`.
  std::size_t count_bytes(std::uint64_t first_index, std::uint64_t last_index) const {
    std::size_t bytes = 0;
    for (std::uint64_t index = first_index; index <= last_index; ++index) bytes += get_record(index).get_bytes().size();
    return bytes;
  }

  void append_record(LogRecordPtr record) {
    total_bytes_ += record->get_bytes().size();
    records_.push_back(std::move(record));
  }

  // Removes the oldest records before `retained_index` until at most `max_bytes` remain.
  void evict_records(std::uint64_t retained_index, std::size_t max_bytes) {
    for (; total_bytes_ > max_bytes && get_first_index() < retained_index; records_.pop_front()) {
      total_bytes_ -= records_.front()->get_bytes().size();
    }
  }

 private:
  std::deque<LogRecordPtr> records_;
  std::size_t total_bytes_ = 0;
};

}  // namespace tillerkv
