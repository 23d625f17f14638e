#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/blocked_ranges.h"
#include "common/restore_state.h"

namespace tillerkv {

namespace proto {
class HistoryDescription;
class ImportReply;
class ImportRequest;
}  // namespace proto

// What a store adds to `tillerkv status` and to the metrics. Every field may be empty.
struct StoreStatus {
  std::string election_failure_reason;
  std::string throttle_reason;
  std::map<std::string, std::uint64_t> counters;
  std::vector<std::string> unreached_servers;  // Ascending: those to which it has no connection for reads.
  // For the store's own tools. The node appends it to its encoded status.
  std::string details;
};

// The arguments of FencedLog::append_batch for the batch that publishes an import.
struct PublicationBatch {
  std::string_view entries;
  Version version = 0;
  std::uint64_t history_time_ms = 0;
};

// Seals a batch whose only commit clears `range`. The store must append it before any other.
using PublicationSealer = std::function<PublicationBatch(std::string_view job_name, const KeyRange& range)>;

// What operators ask of the store. A change requires a FencedLog, is fenced like a batch, and is durable once a later
// batch is. Repeating a change is harmless, and `overloaded` means that the caller should do so shortly.
class Administration {
 public:
  virtual ~Administration() = default;

  // With a FencedLog, the newest state in the log. Otherwise a committed one. It is called for each request.
  virtual RestoreState get_restore_state() const = 0;
  // The store sets `first_version` of a complete state to the committed version, unless it is set.
  virtual Result<void> append_restore_state(const RestoreState& state) = 0;
  // The ranges that the next batch must not write, by the newest state in the log. Requires a FencedLog. It is called
  // for each batch.
  virtual BlockedRangesPtr get_blocked_ranges() { return nullptr; }
  // Starts a command of the store's own tools, such as the removal of a server. Fails with `invalid_argument` if the
  // store does not know it.
  virtual Result<void> execute_command(std::string_view command) = 0;
  // Optional: decides a valid step of an import, and describes its job in `reply`.
  virtual Result<void> execute_import_step(const proto::ImportRequest& /*request*/,
                                           const PublicationSealer& /*seal_publication*/,
                                           proto::ImportReply& /*reply*/) {
    return make_error(ErrorCode::invalid_argument, "this store does not support imports");
  }
  // Optional: as encode_published_parts, for the newest state in the log. Requires a FencedLog. It is called for each
  // batch.
  virtual std::string encode_publications(Version& /*recorded_version*/) const { return {}; }
  // Optional: likewise, as encode_staged_parts.
  virtual std::string encode_staged_jobs(std::set<std::uint64_t>& /*recorded_job_ids*/) const { return {}; }
  // Optional: describes the history that the FencedLog continues.
  virtual void describe_history(proto::HistoryDescription& /*description*/) const {}
  virtual StoreStatus get_status() const = 0;
};

}  // namespace tillerkv
