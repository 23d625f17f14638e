#pragma once

#include "client/raw_client.h"

namespace tillerkv {

// Makes all later commits get versions above `source_version`. The keys of queue messages and appended rows hold commit
// versions, so a cluster that reused those of its imported rows would overwrite them. If the source is a restored
// cluster, they also skip those that it will issue next.
Result<void> advance_version(const client::RawClient& client, Version source_version);

}  // namespace tillerkv
