#include "store/lease/replica_refill.h"

#include <limits>

namespace tillerkv {

ReplicaRefill::ReplicaRefill(EventLoop& loop, const LogDirectory& directory, std::uint64_t next_index,
                             const CommitPoint& commit_point, std::function<void()> handle_input)
    : handle_input_(std::move(handle_input)),
      follower_(loop, directory,
                {.next_index = next_index,
                 .tail_bytes = std::numeric_limits<std::uint64_t>::max(),
                 .awaits_uncommitted_records = false},
                {.handle_gap =
                     [this](const proto::LogBase& base) {
                       base_ = base;
                       records_.clear();
                       handle_input_();
                     },
                 .handle_records =
                     [this](std::span<const LogRecordPtr> records) {
                       records_.insert(records_.end(), records.begin(), records.end());
                       follower_.set_paused(true);
                       handle_input_();
                     }}) {
  follower_.add_commit_hint(commit_point);
}

const LogRecord* ReplicaRefill::find_record(std::uint64_t index) {
  while (!records_.empty() && records_.front()->get_header().index < index) records_.pop_front();
  if (records_.empty()) follower_.set_paused(false);
  return !records_.empty() && records_.front()->get_header().index == index ? records_.front().get() : nullptr;
}

}  // namespace tillerkv
