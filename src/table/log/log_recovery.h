#pragma once

#include <memory>

#include "log_state.pb.h"
#include "protocol/channel.h"
#include "table/log/log_index.h"
#include "table/log/log_options.h"
#include "table/log/restart_marker.h"

namespace tillerkv {

struct RecoveredLog {
  std::unique_ptr<LogStorage> storage;
  RestartMarker marker;
  proto::LogState state;
  LogIndex index;
  bool is_verified = false;  // The restart marker showed that the disk is not behind.
};

// Opens the directory of a log replica, and claims it for `identity.incarnation`. Sets the disk IDs and the cluster
// context of `identity`.
Result<RecoveredLog> recover_log(FileSystem& file_system, Identity& identity, const LogOptions& options);

// Returns a stored record that represents `base`: it replaces the whole log in one atomic write.
LogRecordPtr create_base_record(const proto::LogBase& base);

}  // namespace tillerkv
