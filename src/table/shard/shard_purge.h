#pragma once

#include "repair.pb.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// Advances `request` for the rows and the staged files of server `server_name`. It may block for a flush.
proto::PurgeReply advance_shard_purge(ShardState& state, const std::string& server_name,
                                      const proto::PurgeRequest& request, Instant now);

}  // namespace tillerkv
