// A fork is two committed histories of one cluster. It begins when old copies of log replicas elect a leader.
#pragma once

#include <string>

#include "protocol/conversions.h"

namespace tillerkv {

// The limit of Topology.recovery_points.
inline constexpr int kMaxRecoveryPointCount = 16;
// An election without a verified quorum may start a fork. It skips this many epochs and up to 64 times more, so that
// the two histories do not use the same positions.
inline constexpr std::uint64_t kMinRecoveryEpochGap = 1000;
// A member that misses a recovery may be the only voter of earlier, interrupted ones. This further gap exceeds those of
// 15 such elections, so that the first commit decides their bindings.
inline constexpr std::uint64_t kAbsentMemberEpochGap = kMinRecoveryEpochGap * 65 * 15;

// Returns whether no log can hold both points. A point with epoch 0 is unknown, and contradicts nothing.
inline bool are_points_forked(const CommitPoint& first, const CommitPoint& second) {
  if (first.epoch == 0 || second.epoch == 0 || first.epoch == second.epoch) return false;
  return first.epoch < second.epoch ? first.index >= second.index : second.index >= first.index;
}

// Returns the message for the operator.
std::string describe_fork(const CommitPoint& first, const CommitPoint& second);
// Returns such a message if the later of two committed topologies lacks a recovery point of the earlier; else "".
std::string compare_recovery_points(const proto::Topology& first, const proto::Topology& second);

}  // namespace tillerkv
