#include "leader/pipeline/peer_codec.h"

#include "protocol/channel.h"
#include "protocol/validation.h"

namespace tillerkv {

Result<PeerCodec::Input> PeerCodec::decode_message(proto::Message& message) {
  if (message.has_peer_report()) return std::move(*message.mutable_peer_report());
  if (message.has_credit_demand()) return std::move(*message.mutable_credit_demand());
  if (!message.has_commit_request()) return reject_message(message);
  RETURN_IF_ERROR(validate_commit_request(message.commit_request(), Role::server));
  return packer_.pack_request(*message.mutable_commit_request());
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
