#pragma once

#include <istream>
#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "bench/arcade/traffic.h"

namespace tillerkv::bench {

// Parses lines of "UNIX_TIME [FAILED_NODE_ADDRESS...]", and returns the faults during the arrivals, sorted by time.
// An address that is not in options.addresses, such as a table server's, excludes no node.
Result<std::vector<Fault>> parse_faults(std::istream& input, const BenchOptions& options, double start_unix_seconds);

nlohmann::ordered_json build_report(const BenchOptions& options, const TrafficResult& traffic);
nlohmann::ordered_json build_fault_report(const BenchOptions& options, const TrafficResult& traffic,
                                          const std::vector<Fault>& faults);
void write_timeline(std::ostream& output, const TrafficResult& traffic);

}  // namespace tillerkv::bench
