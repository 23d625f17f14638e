#pragma once

#include <map>
#include <optional>

#include "common/time.h"
#include "import.pb.h"

namespace tillerkv {

// Tells importers which archives have a running writer, and what those can restore. The reports last for one lease.
// The topology lists their archives, so that a new leader does not mistake the absence of reports for that of a writer.
// Performs no I/O.
class ArchiveRegistry {
 public:
  // A writer counts as stopped once it has sent no report to this leader for so long.
  static constexpr Duration kReportTimeout = 10s;
  // A longer time between two calls of discount_pause is a pause of the leader.
  static constexpr Duration kMaxCallInterval = 1s;

  explicit ArchiveRegistry(Instant start_time) : start_time_(start_time), call_time_(start_time) {}

  // Keeps the time in which the leader could receive no report from counting as the writers' silence. Call it
  // periodically, and before the other methods.
  void discount_pause(Instant now);
  void add_report(const proto::ArchiveReport& report, Instant now);
  // Returns the topology that lists the running writers, or nothing if `topology` needs no change.
  std::optional<proto::Topology> plan_topology(const proto::Topology& topology, Instant now) const;
  // Sets reply.archive_reports.
  void describe_archives(const proto::Topology& topology, Instant now, proto::ImportReply& reply) const;

 private:
  struct Entry {
    proto::ArchiveReport report;
    Instant report_time;
  };

  // By archive ID. The report of a writer that has not reached this leader yet has no versions.
  std::map<std::uint64_t, proto::ArchiveReport> list_reports(const proto::Topology& topology, Instant now) const;

  Instant start_time_;
  Instant call_time_;  // Of discount_pause.
  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace tillerkv
