// The URLs and the XML responses of S3.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace tillerkv {

struct S3Location {
  std::string bucket;
  std::string prefix;  // Empty, or ends with a slash.
};

// Parses s3://BUCKET or s3://BUCKET/PREFIX.
Result<S3Location> parse_s3_location(std::string_view location);
// The canonical encoding of Signature Version 4, in which only a path keeps its slashes.
std::string encode_uri(std::string_view text, bool is_path);

// The response of ListObjectsV2, or an error.
struct S3Document {
  bool is_listing = false;
  std::vector<std::string> keys;   // Also the common prefixes.
  std::string continuation_token;  // Empty on the last page.
  std::string error_code;
  std::string error_message;
};

// Returns an empty document if `xml` is malformed.
S3Document parse_s3_document(std::string_view xml);

}  // namespace tillerkv
