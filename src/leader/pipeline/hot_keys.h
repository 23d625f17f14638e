#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "node.pb.h"

namespace tillerkv {

// The most frequently conflicting ranges, in bounded memory (Misra-Gries). Counts are lower bounds.
class HotKeys {
 public:
  void count_conflict(const proto::KeyRange& range) {
    ++counts_[{range.begin(), range.end()}];
    if (counts_.size() <= kMaxTrackedCount) return;
    for (auto& [key, count] : counts_) --count;
    std::erase_if(counts_, [](const auto& entry) { return entry.second == 0; });
  }

  void describe_keys(proto::NodeStatus& status) const {
    auto& keys = *status.mutable_hot_keys();
    for (const auto& [range, count] : counts_) {
      proto::HotKey& key = *keys.Add();
      key.mutable_range()->set_begin(range.first);
      key.mutable_range()->set_end(range.second);
      key.set_conflict_count(count);
    }
    std::sort(keys.begin(), keys.end(),
              [](const auto& left, const auto& right) { return left.conflict_count() > right.conflict_count(); });
    while (keys.size() > kMaxReportedCount) keys.RemoveLast();
  }

 private:
  static constexpr std::size_t kMaxTrackedCount = 256;
  static constexpr int kMaxReportedCount = 20;

  std::map<std::pair<std::string, std::string>, std::uint64_t> counts_;
};

}  // namespace tillerkv
