#include "leader/pipeline/peer_codec.h"

#include "protocol/channel.h"
#include "protocol/validation.h"

namespace tillerkv {

Result<PendingRequest> PeerCodec::decode_request(std::string_view encoded) {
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

Result<std::optional<PeerCodec::Input>> PeerCodec::decode_message(proto::Message& message) {
  if (message.has_peer_report()) return std::move(*message.mutable_peer_report());
  if (message.has_credit_demand()) return std::move(*message.mutable_credit_demand());
  if (message.has_node_heartbeat()) return std::move(*message.mutable_node_heartbeat());
  if (!message.has_encoded_commit()) return reject_message(message);
  Result<PendingRequest> pending = decode_request(message.encoded_commit());
  if (pending) return std::move(*pending);
  const std::uint64_t id = read_commit_header(message.encoded_commit()).id;
  proto::CommitReply& reply = *message.mutable_commit_reply();
  reply.set_id(id);
  reply.set_is_invalid(true);
  encode_error(pending.error(), *reply.mutable_error());
  return std::nullopt;
}

const proto::Message& PeerCodec::encode_message(Output& output) {
  auto* pending = std::get_if<PendingReply>(&output);
  if (pending == nullptr) return std::get<proto::Message>(output);
  proto::Message& message = pending->other_fields ? detailed_reply_ : plain_reply_;
  if (pending->other_fields) message.set_allocated_commit_reply(pending->other_fields.release());
  proto::CommitReply& reply = *message.mutable_commit_reply();
  reply.set_id(pending->id);
  reply.set_version(pending->version);
  encode_point(pending->known_point, *reply.mutable_known_point());
  return message;
}

}  // namespace tillerkv
