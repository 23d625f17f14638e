// Which old versions a copy includes. A few rows can have a history of any size, so redundancy of the newest rows comes
// first, as long as two replicas keep that history. See journal/newest-rows-first.md.
#pragma once

#include "table/shard/repair/peer_client.h"

namespace tillerkv {

enum class CopiedHistory {
  all,     // The retention period and the pinned versions.
  pinned,  // From the oldest pinned version on.
  none,
};

// Asks the replicas of the shard of `key`, other than `server_name`, what they hold. Calls `callback` once, within a
// few seconds and possibly from inside this call.
void select_copied_history(PeerClient& peers, const proto::Topology& topology, std::string_view key,
                           std::string_view server_name, const std::function<void(CopiedHistory)>& callback);

}  // namespace tillerkv
