#include "table/placement/import_archive_registry.h"

#include <set>
#include <utility>

#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"

namespace tillerkv {
namespace {

bool has_active_job(const proto::Topology& topology, std::uint64_t job_id) {
  const proto::ImportJob* job = find_job(topology, job_id);
  return job != nullptr && is_job_active(*job);
}

}  // namespace

void ArchiveRegistry::discount_pause(Instant now) {
  const Duration pause = now - std::exchange(call_time_, now) - kMaxCallInterval;
  if (pause <= Duration::zero()) return;
  start_time_ += pause;
  for (auto& [id, entry] : entries_) entry.report_time += pause;
}

void ArchiveRegistry::add_report(const proto::Topology& topology, proto::ArchiveReport report, Instant now) {
  std::erase_if(entries_, [&](const auto& entry) { return now >= entry.second.report_time + kReportTimeout; });
  if (get_cluster_version(topology) < kClusterVersion5) {
    report.clear_writer_id();
    report.clear_location_hash();
  }
  const WriterKey key{report.archive_id(), report.writer_id()};
  entries_[key] = {std::move(report), now};
}

std::map<ArchiveRegistry::WriterKey, proto::ArchiveReport> ArchiveRegistry::list_reports(
    const proto::Topology& topology, Instant now) const {
  std::map<WriterKey, proto::ArchiveReport> reports;
  for (int index = 0; index < topology.archive_ids_size() && now < start_time_ + kReportTimeout; ++index) {
    const WriterKey key{topology.archive_ids(index),
                        index < topology.archive_writer_ids_size() ? topology.archive_writer_ids(index) : 0};
    reports[key].set_archive_id(key.first);
    reports[key].set_writer_id(key.second);
  }
  for (const auto& [key, entry] : entries_) {
    if (now < entry.report_time + kReportTimeout) reports[key] = entry.report;
  }
  return reports;
}

std::optional<proto::Topology> ArchiveRegistry::plan_topology(const proto::Topology& topology, Instant now) const {
  std::vector<std::uint64_t> archive_ids;
  std::vector<std::uint64_t> writer_ids;
  std::vector<std::uint64_t> hashes(topology.archive_location_hashes().begin(),
                                    topology.archive_location_hashes().end());
  for (const auto& [key, report] : list_reports(topology, now)) {
    if (report.is_one_time()) continue;
    archive_ids.push_back(key.first);
    if (get_cluster_version(topology) >= kClusterVersion5) writer_ids.push_back(key.second);
    if (report.location_hash() != 0 && std::ranges::count(hashes, report.location_hash()) == 0) {
      hashes.push_back(report.location_hash());
    }
  }
  if (std::ranges::equal(archive_ids, topology.archive_ids()) &&
      std::ranges::equal(writer_ids, topology.archive_writer_ids()) &&
      std::ssize(hashes) == topology.archive_location_hashes_size()) {
    return std::nullopt;
  }
  proto::Topology next = topology;
  next.mutable_archive_ids()->Assign(archive_ids.begin(), archive_ids.end());
  next.mutable_archive_writer_ids()->Assign(writer_ids.begin(), writer_ids.end());
  // The limit must leave room for every running writer, since a report is acknowledged only once it changes nothing.
  const std::ptrdiff_t kept_count = std::min(std::ssize(hashes), kMaxLocationCount + std::ssize(archive_ids));
  next.mutable_archive_location_hashes()->Assign(hashes.end() - kept_count, hashes.end());
  return next;
}

Result<void> ArchiveRegistry::admit_publication(const proto::Topology& topology, const proto::ImportRequest& request,
                                                Instant now) {
  const proto::ImportJob& job = *find_job(topology, request.job_id());
  // Besides an exact refill, only a cluster that has no writer loads system rows.
  if (get_job_kind(job) == proto::ImportJob::EXACT_REFILL || job.end() > kSystemKeyBegin ||
      !is_safeguard_enabled("archive_before_publication")) {
    return {};
  }
  const auto has_rows = [&](const proto::StagedCopyReport& copy) {
    return copy.job_id() == job.id() && copy.is_complete();
  };
  std::set<std::uint64_t> lacking_ids(request.required_archive_ids().begin(), request.required_archive_ids().end());
  const std::map<WriterKey, proto::ArchiveReport> reports = list_reports(topology, now);
  for (const auto& [key, report] : reports) lacking_ids.erase(key.first);
  for (const auto& [key, report] : reports) {
    if (key.second != 0 && std::ranges::none_of(report.staged_copies(), has_rows)) lacking_ids.insert(key.first);
  }
  if (lacking_ids.empty()) return {};
  std::erase_if(sealed_totals_, [&](const auto& entry) { return !has_active_job(topology, entry.first); });
  sealed_totals_[job.id()] = request.shard_totals();
  return make_error(ErrorCode::conflict, "archive {:016x} lacks the staged rows", *lacking_ids.begin());
}

void ArchiveRegistry::describe_archives(const proto::Topology& topology, Instant now, proto::ImportReply& reply) const {
  for (auto& [key, report] : list_reports(topology, now)) *reply.add_archive_reports() = std::move(report);
  *reply.mutable_archive_location_hashes() = topology.archive_location_hashes();
  for (const auto& [job_id, totals] : sealed_totals_) {
    if (!has_active_job(topology, job_id)) continue;
    reply.add_awaited_job_ids(job_id);
    if (job_id == reply.job().id()) reply.set_sealed_totals(totals);
  }
}

}  // namespace tillerkv
