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

// Returns the ID of the cluster that wrote `state`. Releases before 0.3.0 stored only its name, and the instance ID
// then serves as RANDOM_ID. The result is a bare name if such a server had joined no cluster.
std::string get_stored_cluster_id(const proto::LogState& state);

// Returns a stored record that represents `base`: it replaces the whole log in one atomic write.
LogRecordPtr create_base_record(const proto::LogBase& base);

}  // namespace tillerkv
