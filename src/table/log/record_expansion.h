#pragma once

#include "common/result.h"
#include "log.pb.h"

namespace tillerkv {

// Replaces the compressed records of `request` by their bytes. Fails with `protocol_error` if a block is malformed, has
// another size than uncompressed_bytes states, or if those sizes together exceed a frame.
Result<void> expand_records(proto::AppendRequest& request);

}  // namespace tillerkv
