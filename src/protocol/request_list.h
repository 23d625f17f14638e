// The encoding of RequestBatch.requests.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace tillerkv {

struct ListedRequest {
  std::uint32_t connection_id;  // Identifies the client's connection within its node; 0 for a request of the node.
  std::string_view encoded;     // See commit_encoding.h.
};

inline void append_listed_request(std::string& list, const ListedRequest& request) {
  append_varint(list, request.connection_id);
  append_string(list, request.encoded);
}

// The result is meaningless unless `reader` is still valid.
inline ListedRequest read_listed_request(ByteReader& reader) {
  return {.connection_id = static_cast<std::uint32_t>(reader.read_varint()), .encoded = reader.read_string()};
}

}  // namespace tillerkv
