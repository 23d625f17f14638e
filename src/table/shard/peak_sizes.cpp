#include "table/shard/peak_sizes.h"

#include <algorithm>
#include <ranges>

namespace tillerkv {
namespace {

// For each round. A peak halves in about 140 rounds, which is longer than a move takes.
constexpr double kPeakDecayFactor = 0.995;

auto select_overlapping_reports(ShardMeasurements& reports, const std::string& begin, const std::string& end) {
  auto first = reports.lower_bound(begin);
  if (first != reports.begin() && std::prev(first)->second.end() > begin) --first;
  return std::views::values(std::ranges::subrange(first, reports.lower_bound(end)));
}

// Never 0, so that the parts of an empty shard divide its peak equally.
double get_split_weight(const proto::ShardReport& report) { return static_cast<double>(report.size_bytes()) + 1; }

}  // namespace

void update_peak_sizes(const ShardMeasurements& previous, ShardMeasurements& current) {
  for (const auto& [begin, old_report] : previous) {
    const auto parts = select_overlapping_reports(current, begin, old_report.end());
    double total_weight = 0;
    for (const proto::ShardReport& part : parts) total_weight += get_split_weight(part);
    const double peak_bytes = kPeakDecayFactor * static_cast<double>(old_report.peak_size_bytes());
    for (proto::ShardReport& part : parts) {
      part.set_peak_size_bytes(part.peak_size_bytes() +
                               static_cast<std::uint64_t>(peak_bytes * get_split_weight(part) / total_weight));
    }
  }
  for (proto::ShardReport& report : std::views::values(current)) {
    report.set_peak_size_bytes(std::max(report.peak_size_bytes(), report.size_bytes()));
  }
}

}  // namespace tillerkv
