// The encoding of RequestBatch.requests. It is empty, or a varint and a list of requests. If the varint is not 0, the
// list is an LZ4 block that expands to so many bytes. Each request is a varint connection ID, a varint length and an
// encoded_commit.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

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

// Replaces `field` by the encoding of `list`. With `may_compress`, it is compressed if that saves an eighth.
void encode_request_list(std::string_view list, bool may_compress, std::string& field);
// The result refers to `field` or to `buffer`.
Result<std::string_view> decode_request_list(std::string_view field, std::string& buffer);

}  // namespace tillerkv
