#include "leader/pipeline/request_decoder.h"

#include "protocol/validation.h"

namespace tillerkv {

Result<PendingRequest> RequestDecoder::decode_request(std::string_view encoded) {
  constexpr std::size_t kMaxRetainedBytes = std::size_t{256} << 10;
  const CommitHeader header = read_commit_header(encoded);
  std::optional<CommitDecoder> temporary_decoder;
  CommitDecoder& decoder =
      encoded.size() + header.list_bytes > kMaxRetainedBytes ? temporary_decoder.emplace() : decoder_;
  RETURN_IF_ERROR(decoder.decode_request(encoded));
  // The node has checked the client against the role in the header.
  RETURN_IF_ERROR(validate_commit_request(decoder.get_request(), static_cast<Role>(header.required_role)));
  return packer_.pack_request(decoder.get_request(), decoder.get_writes());
}

}  // namespace tillerkv
