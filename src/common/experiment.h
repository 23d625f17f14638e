// Switches that disable the overload remedies or inject lag. See journal/retry-storm.md, long-transactions.md and
// broadcast-lag.md.
#pragma once

#include <cstdlib>
#include <string>

namespace tillerkv::experiment {

inline std::string read_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

// No credits, no delayed transaction starts, and a resend of each unanswered request every 100 ms.
inline const bool uses_resend_timers = read_variable("TILLERKV_RESEND_TIMERS") == "1";
// A check of a snapshot that is over 50,000 versions old scans all later commits, and standbys do not follow the log.
inline const bool scans_commits = read_variable("TILLERKV_SCAN_COMMITS") == "1";
// A transaction's snapshot is the version of the last broadcast.
inline const bool uses_broadcast_snapshot = read_variable("TILLERKV_BROADCAST_SNAPSHOT") == "1";
// "delay" delays broadcasts by 200 ms, "drop" drops them, and a node's address delays all that the leader sends to it.
inline const std::string lag = read_variable("TILLERKV_LAG");

}  // namespace tillerkv::experiment
