#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace google::protobuf {
class Descriptor;
}

namespace tillerkv {

// Fewer bytes cannot expand to much memory, whatever fields they hold, so they need no validation.
inline constexpr std::size_t kMinCheckedFieldBytes = 256;

// Checks a serialized proto::Message from a client before it is parsed. It fails if the parsed message could take much
// more memory than its ByteSizeLong(): with many fields, many unknown fields, or a singular field that occurs twice.
Result<void> validate_client_frame(std::string_view payload);
// The same for a message of another type.
Result<void> validate_client_message(std::string_view bytes, const google::protobuf::Descriptor& descriptor);

// Appends the fields of the serialized `message` whose numbers are not among `omitted_numbers`.
void append_other_fields(std::string& output, std::string_view message, std::span<const int> omitted_numbers);

}  // namespace tillerkv
