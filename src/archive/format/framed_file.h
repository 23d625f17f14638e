// A file with a header that is read whole: a manifest, or a row file of format 1.
#pragma once

#include "archive/target/target.h"

namespace tillerkv {

struct FramedFile {
  std::uint64_t format_version = 0;
  std::uint64_t checksum = 0;
  std::string payload;
};

// Returns the content in the current format, and sets `checksum`.
Result<std::string> encode_framed_file(std::string_view payload, std::uint64_t& checksum);
Result<FramedFile> read_framed_file(Target& target, const std::string& name);
// Returns the checksum in the header, without reading the payload.
Result<std::uint64_t> read_framed_checksum(Target& target, const std::string& name);

}  // namespace tillerkv
