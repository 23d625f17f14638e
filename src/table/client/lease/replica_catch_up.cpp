#include "table/client/lease/replica_catch_up.h"

#include <algorithm>
#include <limits>

namespace tillerkv {
namespace {

// The source's replies to the lease holder wait behind one window on a shared link, so it starts small.
constexpr std::uint64_t kMinWindowBytes = std::uint64_t{512} << 10;

}  // namespace

ReplicaCatchUp::ReplicaCatchUp(EventLoop& loop, const ReplicaDiscovery& discovery, std::uint64_t next_index,
                               const CommitPoint& commit_point, std::uint64_t catch_up_window_bytes,
                               InputHandler handle_input)
    : discovery_(discovery),
      handle_input_(std::move(handle_input)),
      follower_(loop, discovery,
                {.next_index = next_index,
                 .tail_bytes = std::numeric_limits<std::uint64_t>::max(),
                 .awaits_uncommitted_records = false,
                 // A log replica needs no trimmed record, and a delay would start again with each lease.
                 .gap_delay = Duration::zero(),
                 .initial_window_bytes = std::max(kMinWindowBytes, catch_up_window_bytes)},
                {.handle_gap =
                     [this](const proto::LogBase& base) {
                       base_ = base;
                       records_.clear();
                       handle_input_({});
                     },
                 .handle_records =
                     [this](std::span<const LogRecordPtr> records) {
                       records_.insert(records_.end(), records.begin(), records.end());
                       follower_.set_paused(true);
                       handle_input_(records);
                     }}) {
  follower_.add_commit_hint(commit_point);
}

Result<std::optional<proto::LogBase>> ReplicaCatchUp::take_base(std::uint64_t sent_index, std::uint64_t trim_index,
                                                                std::uint64_t commit_index) {
  std::optional<proto::LogBase> base = std::exchange(base_, std::nullopt);
  if (!base || base->point().index() <= sent_index) return std::nullopt;
  // A source also skips the records that it cannot read, but only trimmed ones are stored in the shard replicas.
  const std::uint64_t max_index =
      std::min(std::max({trim_index, kGenesisPoint.index, discovery_.get_highest_base_index()}), commit_index);
  if (base->point().index() <= max_index) return base;
  return make_error(ErrorCode::unavailable, "base index {} is above the trimmed index {}", base->point().index(),
                    max_index);
}

const LogRecord* ReplicaCatchUp::find_record(std::uint64_t index) {
  while (!records_.empty() && records_.front()->get_header().index < index) records_.pop_front();
  if (records_.empty()) follower_.set_paused(false);
  return !records_.empty() && records_.front()->get_header().index == index ? records_.front().get() : nullptr;
}

}  // namespace tillerkv
