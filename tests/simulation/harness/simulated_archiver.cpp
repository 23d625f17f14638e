#include "tests/simulation/harness/simulated_archiver.h"

#include "archive/writer/continuous_backup.h"
#include "common/logging.h"

namespace tillerkv::simulation {

TransferOptions get_simulated_transfer_options(Duration timeout) {
  return {.thread_count = 2, .request_timeout = timeout, .report_progress = [](std::string_view text) {
            LOG_INFO("{}", text);
          }};
}

SimulatedArchiver::SimulatedArchiver(SimulatedNetwork& network, const SimulatedCluster& cluster,
                                     const ClusterMonitor& monitor)
    : network_(network), cluster_(cluster), monitor_(monitor) {
  SimulatedRandom& random = network.get_scheduler().get_random();
  // A short period makes the writer plan twice a second.
  policy_ = {.retention_ms = 500'000,
             .merge_file_count = static_cast<std::size_t>(random.draw_integer(2, 4)),
             .unmerged_file_count = 1,
             .min_refresh_log_bytes = static_cast<std::uint64_t>(random.draw_logarithmic(3'000, 300'000))};
}

void SimulatedArchiver::start_writer(const TargetFaults& faults) {
  writers_.emplace_back(network_, cluster_, fmt::format("writer{}", writers_.size()),
                        [this, faults](SimulatedProcess& process) { return run_writer(process, faults); });
}

void SimulatedArchiver::kill_writers() {
  for (SimulatedProcess& writer : writers_) writer.kill_process();
}

Result<void> SimulatedArchiver::run_writer(SimulatedProcess& process, const TargetFaults& faults) {
  const std::shared_ptr<Target> target = process.open_target(target_, faults);
  const TransferOptions options = get_simulated_transfer_options(5s);
  WriterIdentity identity{.writer_id = blocking::draw_integer(1, UINT64_MAX)};
  for (; !process.is_killed(); blocking::sleep_for(200ms)) {
    const BackupSource source{{process.connect_client(), process.connect_client()},
                              [this] { return monitor_.get_topology(); }};
    const client::RawClient client(source.databases.front(), options.request_timeout);
    ArchiveWriter writer(*target, policy_);
    Result<void> result = writer.open_archive(identity, [&] { return blocking::wait_for(confirm_history(client)); });
    if (!result) {
      if (result.error().code == ErrorCode::session_fenced) return result;
      for (const Database& database : source.databases) database.close();
    } else {
      identity.is_resuming = true;
      const ContinuousBackup backup(source, writer, options);
      while ((result = backup.get_result()) && !process.is_killed()) blocking::sleep_for(100ms);
    }
    if (!result) LOG_INFO("the writer starts again: {}", result.error().message);
    // No fault of the simulator abandons a commit.
    CHECK(result || result.error().code != ErrorCode::wrong_cluster);
  }
  return {};
}

const ArchiveReader* SimulatedArchiver::refresh_reader() {
  if (!reader_) reader_ = ArchiveReader::open_archive(target_).value_or(nullptr);
  CHECK(!reader_ || reader_->refresh_summary());
  return reader_.get();
}

Version SimulatedArchiver::find_max_version() {
  if (refresh_reader() == nullptr) return 0;
  const std::vector<RestorableInterval> intervals = reader_->get_summary().intervals;
  return intervals.empty() ? 0 : intervals.back().max_version;
}

std::vector<Version> SimulatedArchiver::draw_versions(bool allows_partial) {
  std::vector<Version> versions;
  if (refresh_reader() == nullptr) return versions;
  const ArchiveSummary summary = reader_->get_summary();
  for (const RestorableInterval& interval : allows_partial ? summary.partial_intervals : summary.intervals) {
    versions.insert(versions.end(), {interval.min_version, interval.max_version});
    for (int count = 0; count < 8; ++count) {
      const std::uint64_t version_count = interval.max_version - interval.min_version + 1;
      versions.push_back(interval.min_version + network_.get_scheduler().get_random().draw_index(version_count));
    }
  }
  return versions;
}

Result<void> SimulatedArchiver::record_restores(checker::History& history, checker::Time time) {
  for (const Version version : draw_versions(/*allows_partial=*/false)) {
    // The history lacks the writes of the queues, whose keys are the highest.
    checker::Operation read{.kind = checker::OperationKind::get_range,
                            .end = checker::WorkloadOptions().key_prefix + "~queue/"};
    RETURN_IF_ERROR(reader_->read_rows({"", read.end}, version, [&](std::string_view key, std::string_view value) {
      read.rows.emplace_back(key, value);
      return Result<void>();
    }));
    checker::Event event{.kind = checker::EventKind::leaderless_snapshot,
                         .outcome = checker::Outcome::succeeded,
                         .invocation = time,
                         .completion = time,
                         .snapshot_version = version,
                         .label = "restore"};
    event.operations.append_operation(read);
    history.events.push_back(std::move(event));
  }
  return {};
}

}  // namespace tillerkv::simulation
