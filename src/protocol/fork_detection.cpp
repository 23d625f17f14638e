#include "protocol/fork_detection.h"

#include <fmt/format.h>

namespace tillerkv {

std::string describe_fork(const CommitPoint& first, const CommitPoint& second) {
  return fmt::format(
      "the history has forked: log index {} (version {}) was committed in epoch {}, and index {} (version {}) in "
      "epoch {}, so old copies of table servers have served; see \"Forked history\" in docs/operations.md",
      first.index, first.version, first.epoch, second.index, second.version, second.epoch);
}

}  // namespace tillerkv
