#pragma once

#include <string>

namespace tillerkv {

// Appends one Zstandard frame.
void append_compressed(std::string& output, std::string_view bytes);
// Replaces `output`. Returns false if `frame` is malformed, or its content exceeds `max_bytes`.
bool decompress_frame(std::string_view frame, std::size_t max_bytes, std::string& output);

std::uint64_t compute_archive_checksum(std::string_view bytes);

}  // namespace tillerkv
