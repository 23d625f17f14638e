#include "table/placement/status_sizes.h"

#include <algorithm>

#include "runtime/event_loop.h"

namespace tillerkv {
namespace {

// Splits stop before moves do, which leaves space for rebuilds and drains.
constexpr std::size_t kMaxBoundBytesForSplit = kMaxFrameBytes * 7 / 8;
// The remainder of the frame is for the other fields of ShardStatus.
constexpr std::size_t kMaxTotalReportBytes = kMaxFrameBytes - (std::size_t{64} << 10);
// Of an encoded ShardReport, apart from its bounds. limit_status_size removes the split keys if necessary.
constexpr std::size_t kMaxReportOverheadBytes = 72;

}  // namespace

StatusSizes::StatusSizes(const proto::Topology& topology) : topology_(topology) {
  for (int index = 0; index < topology.shards_size(); ++index) {
    add_reports(topology.shards(index), get_bound_bytes(index));
  }
}

std::size_t StatusSizes::get_bound_bytes(int shard_index) const {
  return topology_.shards(shard_index).begin().size() + get_shard_end(topology_, shard_index).size();
}

void StatusSizes::add_report(const std::string& server_name, std::size_t bound_bytes) {
  Size& size = sizes_[server_name];
  size.bound_bytes += bound_bytes;
  ++size.report_count;
}

void StatusSizes::add_reports(const proto::Shard& shard, std::size_t bound_bytes) {
  for (const std::string& name : shard.replicas()) add_report(name, bound_bytes);
  for (const std::string& name : shard.incoming()) add_report(name, bound_bytes);
}

bool StatusSizes::can_add_shard(const std::string& server_name, int shard_index) const {
  const auto entry = sizes_.find(server_name);
  if (entry == sizes_.end()) return true;
  const Size& size = entry->second;
  return size.bound_bytes + get_bound_bytes(shard_index) + (size.report_count + 1) * kMaxReportOverheadBytes <=
         kMaxTotalReportBytes;
}

void StatusSizes::add_shard(const std::string& server_name, int shard_index) {
  add_report(server_name, get_bound_bytes(shard_index));
}

bool StatusSizes::can_split_shard(const proto::Shard& shard) const {
  const auto has_space = [this](const std::string& name) {
    return sizes_.at(name).bound_bytes < kMaxBoundBytesForSplit;
  };
  return std::ranges::all_of(shard.replicas(), has_space) && std::ranges::all_of(shard.incoming(), has_space);
}

void StatusSizes::add_split(const proto::Shard& shard, std::string_view split_key) {
  add_reports(shard, 2 * split_key.size());
}

}  // namespace tillerkv
