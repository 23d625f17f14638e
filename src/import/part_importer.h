#pragma once

#include <functional>

#include "import/job_client.h"
#include "import/slow_server_detector.h"

namespace tillerkv {

// What an importer knows about its rows before it sends them.
struct ImportPlan {
  std::string job_name;
  KeyRange range;
  bool replaces_rows = false;  // Otherwise the range must be empty.
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 1;
  // Two attempts with the same fingerprint must yield the same sorted runs under the same numbers.
  std::uint64_t fingerprint = 0;
  // The lowest and the highest key, or any keys of the range around them.
  std::string first_key;
  std::string last_key;
  // Ascending keys that divide sampled_bytes evenly. They may describe the whole job instead of the part.
  std::vector<std::string> sample_keys;
  std::uint64_t sampled_bytes = 0;                         // 0 only if there is no row.
  std::optional<proto::CursorCondition> cursor_condition;  // Of every step, in a standby cluster.
  Version source_version = 0;  // At which another cluster had the rows. See advance_version.
  // As in proto::ImportJob.
  proto::ImportJob::Kind kind = proto::ImportJob::FILE_IMPORT;
  std::uint64_t backup_id = 0;
  Version backup_version = 0;

  // False if `job` has another kind, or loads another backup or version. An untyped job does not tell.
  bool has_source_of(const proto::ImportJob& job) const {
    return job.kind() == proto::ImportJob::UNTYPED || (job.kind() == kind && job.backup_id() == backup_id &&
                                                       (backup_id == 0 || job.source_version() == backup_version));
  }
};

// The steps of one part of an import. They are callable from any thread, and read no file and no clock of their own.
// The importer must outlive its futures, the last of which is that of close_importer.
class PartImporter {
 public:
  struct Status {
    std::uint64_t job_id = 0;
    std::optional<RowTotals> staged_totals;  // Present once the part is staged.
    bool are_all_parts_staged = false;
    Version version = 0;  // Of the publication; 0 before it.
  };

  // `timeout` bounds each wait without progress.
  PartImporter(const Database& database, ImportPlan plan, Duration timeout);

  // Reserves and places the range, or resumes the job with the plan's name.
  Future<Status> begin_part();
  // Makes the packed `rows` durable on every replica. Their keys ascend. `run_number` is unique in the part, and below
  // 2^48. Calls may overlap, and have copied `rows` when they return. The first that gives up ends all others.
  Future<RowTotals> stage_sorted_run(std::uint64_t run_number, std::string_view rows);
  // `totals` is the sum of all sorted runs.
  Future<Status> finish_part(RowTotals totals);
  // See publish_staged_job.
  Future<Version> publish_job(std::function<void(std::string_view)> report_wait);
  // Ends a job, unless it has ended: `job_id`, or else that of begin_part, or else the newest with the plan's name or
  // range. Yields it, with the ID 0 if there is none.
  Future<proto::ImportJob> abort_job(std::string reason, std::uint64_t job_id = 0);
  // Interrupts all steps.
  Future<void> close_importer() { return client_.close_client(); }

 private:
  Status get_status() const;
  Future<Status> reserve_and_place();
  Future<void> reserve_range();
  Future<void> check_range_is_empty();
  Future<void> register_part();
  void record_delays(std::span<const std::string> chain_names, proto::StagingReply& reply, Instant start_time);
  Future<Status> record_totals(RowTotals totals);
  Future<proto::ImportJob> send_abort(std::string reason);
  Future<void> stage_file(std::shared_ptr<proto::Message> message);
  Future<void> write_file(std::shared_ptr<proto::Message> message, std::vector<std::string> server_names);

  ImportPlan plan_;
  JobClient client_;
  SlowServerDetector slow_server_detector_;
  std::vector<std::string> shard_ends_;                 // Constant after begin_part.
  std::optional<proto::PublishedPart> published_part_;  // If begin_part has found the input published.
  std::size_t file_count_ = 0;
};

}  // namespace tillerkv
