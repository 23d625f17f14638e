#pragma once

#include <map>
#include <set>

#include "common/commit_point.h"
#include "common/keys.h"
#include "common/result.h"
#include "repair.pb.h"

namespace tillerkv {

// Decides the requests of one purge. In each round, the caller sends get_request to the repair service and the log
// service of every table server, and adds each result. Performs no I/O.
//
// The log is trimmed last, and only below the GC watermark, so that a change feed or an archive writer that is less
// than the retention period behind misses no record.
class PurgeProgress {
 public:
  // The names of the servers that have not finished, by cause.
  using PendingServers = std::map<std::string, std::set<std::string>>;

  // `version` is committed, and not below that of the deletions.
  PurgeProgress(const KeyRange& range, Version version);

  const proto::PurgeRequest& get_request() const { return request_; }
  // Whether open snapshots yield to the purge in later rounds. They do not while a server is absent, which delays the
  // purge anyway.
  void allow_revocation(bool is_allowed) { is_revocation_allowed_ = is_allowed; }
  void add_rows_reply(const std::string& server_name, const Result<proto::PurgeReply>& reply);
  void add_log_reply(const std::string& server_name, const Result<proto::PurgeReply>& reply);
  // The purge is complete if the result is empty.
  PendingServers finish_round();

 private:
  struct Round {
    PendingServers pending_rows;
    PendingServers pending_logs;
    bool has_absent_server = false;
    Version gc_watermark{};
    CommitPoint retired_point;
    proto::LogBase base;
  };

  proto::PurgeRequest request_;
  Round round_;
  bool is_revocation_allowed_ = false;
};

}  // namespace tillerkv
