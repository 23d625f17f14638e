#pragma once

#include <string_view>

#include "common/result.h"
#include "leader/pipeline/pending_request.h"
#include "protocol/commit_encoding.h"

namespace tillerkv {

// Parses and validates requests for the leader. Each I/O thread has its own.
class RequestDecoder {
 public:
  // `encoded` is in the format of commit_encoding.h. The result does not refer to it, and its origin is unset.
  Result<PendingRequest> decode_request(std::string_view encoded);

 private:
  CommitDecoder decoder_;
  RequestPacker packer_;
};

}  // namespace tillerkv
