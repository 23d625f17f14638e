// The checks of a log replica's input that do not depend on the content of its log.
#pragma once

#include "protocol/channel.h"

namespace tillerkv {

// Fails if the peer of `channel` may not send `message`, or if its epoch is too far above `promised_epoch`.
Result<void> validate_log_request(const proto::Message& message, const Channel& channel, std::string_view cluster_id,
                                  std::uint64_t promised_epoch);
Result<void> validate_base_position(const proto::LogBase& base, std::uint64_t promised_epoch);

}  // namespace tillerkv
