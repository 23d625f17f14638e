// The log lacks the rows of an import, so an archive holds them only once its writer has copied them. From cluster
// version 5 on, a running writer does that before the publication. It reports its progress to the leader, where the
// importer reads it.
#pragma once

#include <set>

#include "client/raw_client.h"
#include "import.pb.h"
#include "import/transfer.h"

namespace tillerkv {

// Needs the admin role.
Result<proto::ImportReply> send_archive_report(const client::RawClient& client, proto::ArchiveReport report);

// Follows the writers while the publication of a job waits for their copies of its staged rows. Performs no I/O.
class StagedCopyTracker {
 public:
  void add_reply(const proto::ImportReply& state, Instant now);

  // Their writers have begun the copy, so they are awaited even if they stop. A supervisor may be restarting them.
  const std::set<std::uint64_t>& get_required_archive_ids() const { return required_ids_; }
  // Names an awaited writer and its state. Empty if the publication waits for none.
  const std::string& get_description() const { return description_; }
  // Since when an awaited writer has been stopped or unable to copy rows.
  std::optional<Instant> get_stall_time() const { return stall_time_; }

 private:
  std::set<std::uint64_t> required_ids_;
  std::string description_;
  std::optional<Instant> stall_time_;
};

struct ArchiveCoverage {
  std::vector<std::uint64_t> archive_ids;  // Of those that can restore the rows, ascending.
  // There is such an archive, and no other one's writer has stopped during the wait.
  bool is_archived = false;
};

// Waits until all keys are restorable at `version` or later, from each archive whose writer is archiving commits.
// Fails with io_error once such a writer has been absent after it began to copy published rows, or unable to copy them,
// or no leader has answered, for options.request_timeout, and if a key of the published `range` is lost meanwhile.
Result<ArchiveCoverage> wait_for_archives(const Database& database, const KeyRange& range, Version version,
                                          const TransferOptions& options);

}  // namespace tillerkv
