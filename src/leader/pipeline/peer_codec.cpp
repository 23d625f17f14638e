#include "leader/pipeline/peer_codec.h"

#include "protocol/channel.h"

namespace tillerkv {

Result<std::optional<PeerCodec::Input>> PeerCodec::decode_message(proto::Message& message) {
  if (message.has_peer_report()) return std::move(*message.mutable_peer_report());
  if (message.has_credit_demand()) return std::move(*message.mutable_credit_demand());
  if (message.has_node_heartbeat()) return std::move(*message.mutable_node_heartbeat());
  if (!message.has_encoded_commit()) return reject_message(message);
  Result<PendingRequest> pending = decoder_.decode_request(message.encoded_commit());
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
