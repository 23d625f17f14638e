#include "table/placement/import_archive_registry.h"

#include <utility>

#include "protocol/cluster_version.h"

namespace tillerkv {

void ArchiveRegistry::discount_pause(Instant now) {
  const Duration pause = now - std::exchange(call_time_, now) - kMaxCallInterval;
  if (pause <= Duration::zero()) return;
  start_time_ += pause;
  for (auto& [id, entry] : entries_) entry.report_time += pause;
}

void ArchiveRegistry::add_report(const proto::ArchiveReport& report, Instant now) {
  std::erase_if(entries_, [&](const auto& entry) { return now >= entry.second.report_time + kReportTimeout; });
  entries_[report.archive_id()] = {report, now};
}

std::map<std::uint64_t, proto::ArchiveReport> ArchiveRegistry::list_reports(const proto::Topology& topology,
                                                                            Instant now) const {
  std::map<std::uint64_t, proto::ArchiveReport> reports;
  if (now < start_time_ + kReportTimeout) {
    for (const std::uint64_t id : topology.archive_ids()) reports[id].set_archive_id(id);
  }
  for (const auto& [id, entry] : entries_) {
    if (now < entry.report_time + kReportTimeout) reports[id] = entry.report;
  }
  return reports;
}

std::optional<proto::Topology> ArchiveRegistry::plan_topology(const proto::Topology& topology, Instant now) const {
  if (get_cluster_version(topology) < kClusterVersion4) return std::nullopt;
  std::vector<std::uint64_t> ids;
  for (const auto& [id, report] : list_reports(topology, now)) {
    if (!report.is_one_time()) ids.push_back(id);
  }
  if (std::ranges::equal(ids, topology.archive_ids())) return std::nullopt;
  proto::Topology next = topology;
  next.mutable_archive_ids()->Assign(ids.begin(), ids.end());
  return next;
}

void ArchiveRegistry::describe_archives(const proto::Topology& topology, Instant now, proto::ImportReply& reply) const {
  for (auto& [id, report] : list_reports(topology, now)) *reply.add_archive_reports() = std::move(report);
}

}  // namespace tillerkv
