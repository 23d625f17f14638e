#pragma once

#include <string_view>

#include "common/result.h"

namespace tillerkv {

// Checks a serialized proto::Message from a client before it is parsed. It fails if the parsed message could take much
// more memory than its ByteSizeLong(): with many fields, many unknown fields, or a singular field that occurs twice.
Result<void> validate_client_frame(std::string_view payload);

}  // namespace tillerkv
