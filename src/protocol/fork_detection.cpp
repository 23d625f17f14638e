#include "protocol/fork_detection.h"

#include <fmt/format.h>

#include <algorithm>

namespace tillerkv {

std::string describe_fork(const CommitPoint& first, const CommitPoint& second) {
  return fmt::format(
      "the history has forked: log index {} (version {}) was committed in epoch {}, and index {} (version {}) in "
      "epoch {}, so old copies of table servers have served; see \"Forked history\" in docs/operations.md",
      first.index, first.version, first.epoch, second.index, second.version, second.epoch);
}

std::string compare_recovery_points(const proto::Topology& first, const proto::Topology& second) {
  const bool is_first_earlier = first.index() < second.index();
  const auto& earlier_points = (is_first_earlier ? first : second).recovery_points();
  const auto& later_points = (is_first_earlier ? second : first).recovery_points();
  // A later topology without any point contradicts the earlier one's points in its position, which is compared too.
  if (later_points.empty()) return "";
  for (const proto::CommitPoint& point : earlier_points) {
    if (later_points.size() >= kMaxRecoveryPointCount && point.index() < later_points[0].index()) continue;
    const auto is_same_election = [&](const proto::CommitPoint& later_point) {
      return later_point.epoch() == point.epoch() && later_point.tag() == point.tag();
    };
    if (std::ranges::any_of(later_points, is_same_election)) continue;
    return describe_fork(decode_point(point), decode_point(*later_points.rbegin()));
  }
  return "";
}

}  // namespace tillerkv
