#pragma once

#include <map>
#include <optional>

#include "common/result.h"
#include "common/time.h"
#include "import.pb.h"

namespace tillerkv {

// Knows which archives have a running writer, and what those hold. From cluster version 5 on, it delays each
// publication until they hold its rows. The reports last for one lease. The topology lists their writers, so that a new
// leader does not mistake the absence of reports for that of a writer. Performs no I/O.
class ArchiveRegistry {
 public:
  // A writer counts as stopped once it has sent no report to this leader for so long.
  static constexpr Duration kReportTimeout = 10s;
  // A longer time between two calls of discount_pause is a pause of the leader.
  static constexpr Duration kMaxCallInterval = 1s;
  static constexpr int kMaxLocationCount = 64;

  explicit ArchiveRegistry(Instant start_time) : start_time_(start_time), call_time_(start_time) {}

  // Keeps the time in which the leader could receive no report from counting as the writers' silence. Call it
  // periodically, and before the other methods.
  void discount_pause(Instant now);
  void add_report(const proto::Topology& topology, proto::ArchiveReport report, Instant now);
  // Returns the topology that lists the running writers, or nothing if `topology` needs no change.
  std::optional<proto::Topology> plan_topology(const proto::Topology& topology, Instant now) const;
  // Fails with `conflict` while the otherwise valid PUBLISH `request` must wait, and then asks the writers for a copy.
  // An exact refill does not wait, since the archives hold its rows already.
  Result<void> admit_publication(const proto::Topology& topology, const proto::ImportRequest& request, Instant now);
  // Sets archive_reports, archive_location_hashes, awaited_job_ids and sealed_totals.
  void describe_archives(const proto::Topology& topology, Instant now, proto::ImportReply& reply) const;

 private:
  using WriterKey = std::pair<std::uint64_t, std::uint64_t>;  // The archive's ID and the writer's.

  struct Entry {
    proto::ArchiveReport report;
    Instant report_time;
  };

  // The report of a writer that has not reached this leader yet has only the IDs.
  std::map<WriterKey, proto::ArchiveReport> list_reports(const proto::Topology& topology, Instant now) const;

  Instant start_time_;
  Instant call_time_;  // Of discount_pause.
  std::map<WriterKey, Entry> entries_;
  std::map<std::uint64_t, std::string> sealed_totals_;  // By job, of the publications that have had to wait.
};

}  // namespace tillerkv
