#include "table/log/topology_history.h"

#include "common/logging.h"
#include "protocol/topology_difference.h"

namespace tillerkv {
namespace {

// The newest topology and the newest committed one are among these.
constexpr std::ptrdiff_t kRecentCount = 4;
// Bounds the differences that one find_topology applies.
constexpr std::uint64_t kCheckpointInterval = 32;

}  // namespace

TopologyPtr TopologyHistory::find_topology(std::uint64_t index) const {
  const auto end = entries_.upper_bound(index);
  if (end == entries_.begin()) return nullptr;
  auto entry = std::prev(end);
  if (entry->second.topology) return entry->second.topology;
  if (computed_topology_ && computed_topology_->index() == entry->first) return computed_topology_;
  for (; !entry->second.topology; --entry) CHECK(entry != entries_.begin());
  auto topology = std::make_shared<proto::Topology>(*entry->second.topology);
  while (++entry != end)
    CHECK(apply_difference_in_place(*topology, *entry->second.record->get_topology_difference()).has_value());
  computed_topology_ = std::move(topology);
  return computed_topology_;
}

void TopologyHistory::add_change(const LogRecordPtr& record, const TopologyPtr& topology) {
  const TopologyPtr& whole_topology = record->get_whole_topology();
  entries_[record->get_header().index] = {record, whole_topology ? whole_topology : topology,
                                          whole_topology || ++change_count_ % kCheckpointInterval == 0};
  if (std::ssize(entries_) <= kRecentCount) return;
  if (Entry& entry = std::prev(entries_.end(), kRecentCount + 1)->second; !entry.is_checkpoint) entry.topology.reset();
}

Result<void> TopologyHistory::resolve_changes() {
  proto::Topology topology;
  std::ptrdiff_t remaining_count = std::ssize(entries_);
  for (auto& [index, entry] : entries_) {
    const bool is_recent = remaining_count-- <= kRecentCount;
    if (entry.topology) {
      topology = *entry.topology;
      continue;
    }
    RETURN_IF_ERROR(apply_difference_in_place(topology, *entry.record->get_topology_difference()));
    if (!is_recent && !entry.is_checkpoint) continue;
    RETURN_IF_ERROR(validate_topology(topology));
    entry.topology = std::make_shared<proto::Topology>(topology);
  }
  return {};
}

void TopologyHistory::truncate_changes(std::uint64_t index) {
  if (entries_.empty() || entries_.rbegin()->first < index) return;
  entries_.erase(entries_.lower_bound(index), entries_.end());
  computed_topology_.reset();
}

void TopologyHistory::set_base(std::uint64_t index, TopologyPtr topology) {
  entries_.erase(entries_.begin(), entries_.upper_bound(index));
  if (topology) entries_[index] = {nullptr, std::move(topology), /*is_checkpoint=*/true};
}

}  // namespace tillerkv
