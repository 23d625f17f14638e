#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/time.h"
#include "node.pb.h"

namespace tillerkv {

// In each tick, every node reports to the leader, and the leader evaluates the reports. Ages are counted in ticks, so
// that a pause of this process is not attributed to its peers.
inline constexpr Duration kReportInterval = 100ms;

// Of the other nodes that are connected, by address. One that has not reported recently has no value.
using PeerReports = std::map<std::string, std::optional<proto::PeerReport>>;

}  // namespace tillerkv
