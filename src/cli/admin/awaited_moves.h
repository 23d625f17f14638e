#pragma once

#include <map>
#include <optional>

#include "cli/admin/diagnosis.h"
#include "common/keys.h"

namespace tillerkv::cli {

// Selects the problems that `wait` waits for. Under a load that changes the shards' sizes, some move for balance may
// always be copying. Those that start after the first state without any other problem are therefore ignored.
class AwaitedMoves {
 public:
  // Returns list_problems of `state`, without the copies of ignored moves. Call it with each state in turn.
  std::vector<std::string> list_awaited_problems(const ClusterState& state);

  using Moves = std::multimap<std::string, KeyRange>;  // By the name of the target.

 private:
  std::optional<Moves> awaited_moves_;
};

}  // namespace tillerkv::cli
