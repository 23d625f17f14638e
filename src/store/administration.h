#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "common/blocked_ranges.h"
#include "common/restore_state.h"

namespace tillerkv {

// What a store adds to `tillerkv status` and to the metrics. Every field may be empty.
struct StoreStatus {
  std::string election_failure_reason;
  std::string throttle_reason;
  std::map<std::string, std::uint64_t> counters;
  // For the store's own tools. The node appends it to its encoded status.
  std::string details;
};

// What operators ask of the store. A change requires a FencedLog, is fenced like a batch, and is durable once a later
// batch is. Repeating a change is harmless, and `overloaded` means that the caller should do so shortly.
class Administration {
 public:
  virtual ~Administration() = default;

  // With a FencedLog, the newest state in the log. Otherwise a committed one. It is called for each request.
  virtual RestoreState get_restore_state() const = 0;
  // The store sets `first_version` of a complete state to the committed version.
  virtual Result<void> append_restore_state(const RestoreState& state) = 0;
  // The ranges that the next batch must not write, by the newest state in the log. Requires a FencedLog. It is called
  // for each batch.
  virtual BlockedRangesPtr get_blocked_ranges() { return nullptr; }
  // Starts a command of the store's own tools, such as the removal of a server. Fails with `invalid_argument` if the
  // store does not know it.
  virtual Result<void> execute_command(std::string_view command) = 0;
  virtual StoreStatus get_status() const = 0;
};

}  // namespace tillerkv
