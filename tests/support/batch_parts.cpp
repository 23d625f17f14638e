#include "tests/support/batch_parts.h"

#include <absl/functional/function_ref.h>

#include "leader/role/request_list.h"
#include "wire.pb.h"

namespace tillerkv {
namespace {

void add_part(const proto::Message& frame, const proto::Message& message, std::vector<BatchPart>& parts) {
  parts.push_back({frame.SerializeAsString(), message.SerializeAsString()});
}

void split_requests(const proto::RequestBatch& batch, std::vector<BatchPart>& parts) {
  proto::Message rest;
  proto::RequestBatch& header = *rest.mutable_request_batches()->add_batches();
  header.set_path_number(batch.path_number());
  header.set_peer_id(batch.peer_id());
  header.set_incarnation(batch.incarnation());
  header.set_stream_id(batch.stream_id());
  const std::size_t earlier_part_count = parts.size();
  const auto add_request_part = [&](absl::FunctionRef<void(proto::RequestBatch&, proto::Message&)> set_fields) {
    proto::Message frame = rest;
    proto::Message message;
    set_fields(*frame.mutable_request_batches()->mutable_batches(0), message);
    add_part(frame, message, parts);
  };
  std::string buffer;
  for (ByteReader reader(decode_request_list(batch.requests(), buffer).value_or("")); !reader.is_at_end();) {
    add_request_part([request = read_listed_request(reader)](proto::RequestBatch& part, proto::Message& message) {
      std::string list;
      append_listed_request(list, request);
      encode_request_list(list, /*may_compress=*/false, *part.mutable_requests());
      message.set_encoded_commit(std::string(request.encoded));
    });
  }
  for (const std::string& address : batch.heartbeat_addresses()) {
    add_request_part([&](proto::RequestBatch& part, proto::Message& message) {
      part.add_heartbeat_addresses(address);
      message.mutable_node_heartbeat()->set_address(address);
    });
  }
  if (batch.has_report()) {
    add_request_part([&](proto::RequestBatch& part, proto::Message& message) {
      *part.mutable_report() = *message.mutable_peer_report() = batch.report();
    });
  }
  if (batch.has_demand()) {
    add_request_part([&](proto::RequestBatch& part, proto::Message& message) {
      *part.mutable_demand() = *message.mutable_credit_demand() = batch.demand();
    });
  }
  header.set_probe_id(batch.probe_id());
  if (batch.probe_id() != 0 || parts.size() == earlier_part_count) add_part(rest, rest, parts);
}

void split_replies(const proto::ReplyBatch& batch, std::vector<BatchPart>& parts) {
  proto::Message frame;
  proto::ReplyBatch& part = *frame.mutable_reply_batches()->add_batches();
  part.set_stream_id(batch.stream_id());
  *part.mutable_known_point() = batch.known_point();
  for (const proto::CommitReply& reply : batch.replies()) {
    proto::Message message;
    *part.add_replies() = *message.mutable_commit_reply() = reply;
    *message.mutable_commit_reply()->mutable_known_point() = batch.known_point();
    add_part(frame, message, parts);
    part.clear_replies();
  }
  part.set_probe_id(batch.probe_id());
  if (batch.probe_id() != 0 || batch.replies().empty()) add_part(frame, frame, parts);
}

}  // namespace

std::vector<BatchPart> split_batches(std::string_view payload) {
  const std::uint64_t type = ByteReader(payload).read_varint() >> 3;
  if (type != proto::Message::kRequestBatches && type != proto::Message::kReplyBatches) return {};
  proto::Message frame;
  std::vector<BatchPart> parts;
  if (!frame.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return parts;
  for (const proto::RequestBatch& batch : frame.request_batches().batches()) split_requests(batch, parts);
  for (const proto::ReplyBatch& batch : frame.reply_batches().batches()) split_replies(batch, parts);
  return parts;
}

}  // namespace tillerkv
