#pragma once

#include <map>

#include "archive/writer/archive_writer.h"
#include "import/job_client.h"
#include "import/transfer.h"

namespace tillerkv {

// Copies the sealed files of the imports whose publication waits for the archive, from the table servers. It also
// removes the copies that no publication has used. Thread-safe, except that one thread calls run_step.
class StagedRowCopier {
 public:
  StagedRowCopier(Database database, const TransferOptions& options, ArchiveWriter& writer)
      : database_(std::move(database)), options_(options), writer_(writer) {}

  // Takes the leader's reply to a report.
  void set_awaited_jobs(const proto::ImportReply& reply);
  // Sets report.staged_copies.
  void describe_copies(proto::ArchiveReport& report) const;
  // Works on each job once, and returns the first error.
  Result<void> run_step();
  // Interrupts the requests to table servers, and refuses later ones. It must precede the closing of the database.
  void close_copier();

 private:
  struct EndCheck {
    Instant time;
    std::optional<Version> version;  // The job had ended at this one.
  };

  // Calls `run_job` with a client of the job, and the state that the leader has committed.
  Result<void> query_job(std::uint64_t job_id,
                         const std::function<Result<void>(JobClient&, const proto::ImportReply&)>& run_job);
  Result<void> copy_job(JobClient& client, const proto::ImportReply& state);
  // Advances range.begin past the rows that it has stored.
  Result<void> copy_range(JobClient& client, std::uint64_t job_id, const std::string& server_name,
                          const proto::StagingRequest& list_request, KeyRange& range, Transfer& transfer);
  Result<void> remove_unused_copies();
  void update_copy(std::uint64_t job_id, const std::function<void(proto::StagedCopyReport&)>& update);

  Database database_;
  const TransferOptions& options_;
  ArchiveWriter& writer_;
  std::map<std::uint64_t, EndCheck> end_checks_;  // Of the jobs that have staged files, and are not awaited.

  mutable std::mutex mutex_;
  std::map<std::uint64_t, proto::StagedCopyReport> copies_;  // Of the awaited jobs.
  std::shared_ptr<JobClient> client_;                        // Of the running query_job.
  bool is_closed_ = false;
};

}  // namespace tillerkv
