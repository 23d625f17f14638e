#include "leader/role/peer_gateway.h"

#include "common/logging.h"
#include "leader/role/request_list.h"

namespace tillerkv {
namespace {

using Kind = PeerPath::Kind;

constexpr std::size_t kPlainReplyBytes = 16;

void encode_reply(PendingReply& pending, proto::CommitReply& reply) {
  if (pending.other_fields) reply = std::move(*pending.other_fields);
  reply.set_id(pending.id);
  reply.set_version(pending.version);
}

void advance_point(proto::ReplyBatch& batch, const CommitPoint& point) {
  if (point.index > batch.known_point().index()) encode_point(point, *batch.mutable_known_point());
}

}  // namespace

PeerGateway::ReplyFrame::ReplyFrame(EventLoop& loop, Duration interval, Channel& channel)
    : pacer(loop, interval, [this, &channel] {
        channel.send_message(message);
        // Unlike Message::Clear, this keeps the allocations for the next frame.
        message.mutable_reply_batches()->Clear();
        batches.clear();
      }) {}

proto::ReplyBatch& PeerGateway::ReplyFrame::get_batch(std::uint64_t stream_id) {
  proto::ReplyBatch*& batch = batches[stream_id];
  if (!batch) {
    batch = message.mutable_reply_batches()->add_batches();
    batch->set_stream_id(stream_id);
  }
  return *batch;
}

PeerGateway::PeerGateway(Host& host, EventLoop& owner_loop, std::uint32_t index, const Identity& identity,
                         Duration idle_timeout, Duration proxy_interval, std::function<void(Input&)> handle_input)
    : loop_(host.create_loop(fmt::format("peer-io-{}", index))),
      index_(index),
      proxy_interval_(proxy_interval),
      inbound_(loop_, owner_loop, std::move(handle_input)),
      outbound_(owner_loop, loop_, [this](AddressedOutput& item) { write_output(item.path, item.output); }),
      nodes_(host, loop_, Service::peer, identity, idle_timeout, Role::server,
             {.handle_open =
                  [this](ChannelId id, const Channel& channel) {
                    inbound_.push_item(Opened{id, std::make_unique<proto::Hello>(channel.get_peer())});
                  },
              .handle_message = [this](ChannelId id, Channel&,
                                       proto::Message& message) { return handle_node_message(id, message); },
              .handle_close =
                  [this](ChannelId id) {
                    frames_.erase({Kind::batches, id});
                    inbound_.push_item(Closed{id});
                  }}),
      proxies_(host, loop_, Service::proxied, identity, idle_timeout, Role::server,
               {.handle_message = [this](ChannelId id, Channel&,
                                         proto::Message& message) { return handle_batches(Kind::proxy, id, message); },
                .handle_close = [this](ChannelId id) { frames_.erase({Kind::proxy, id}); }}) {}

Result<void> PeerGateway::handle_node_message(ChannelId id, proto::Message& message) {
  if (message.has_request_batches()) return handle_batches(Kind::batches, id, message);
  const PeerPath path{.kind = Kind::messages, .gateway_index = index_, .channel_id = id};
  inbound_.push_item(Sender{path});
  switch (message.body_case()) {
    case proto::Message::kEncodedCommit:
      handle_request(path, message.encoded_commit(), /*connection_id=*/0);
      return {};
    case proto::Message::kNodeHeartbeat:
      inbound_.push_item(Heartbeat{message.node_heartbeat().address()});
      return {};
    case proto::Message::kPeerReport:
      inbound_.push_item(std::unique_ptr<proto::PeerReport>(message.release_peer_report()));
      return {};
    case proto::Message::kCreditDemand:
      inbound_.push_item(message.credit_demand());
      return {};
    default:
      return reject_message(message);
  }
}

Result<void> PeerGateway::handle_batches(Kind kind, ChannelId id, proto::Message& message) {
  if (!message.has_request_batches()) return reject_message(message);
  for (proto::RequestBatch& batch : *message.mutable_request_batches()->mutable_batches()) {
    const PeerPath path{.kind = kind, .gateway_index = index_, .channel_id = id, .stream_id = batch.stream_id()};
    if (ReplyFrame* frame = batch.probe_id() != 0 ? find_frame(path) : nullptr) {
      frame->get_batch(path.stream_id).set_probe_id(batch.probe_id());
      frame->pacer.record_addition(kPlainReplyBytes);
    }
    if (batch.path_number() == 0) continue;
    inbound_.push_item(Sender{path, batch.path_number(), batch.peer_id(), batch.incarnation()});
    std::string buffer;
    const Result<std::string_view> list = decode_request_list(batch.requests(), buffer);
    RETURN_IF_ERROR(list);
    for (ByteReader reader(*list); !reader.is_at_end();) {
      const ListedRequest request = read_listed_request(reader);
      if (!reader.is_valid()) return make_error(ErrorCode::protocol_error, "the list of requests is truncated");
      handle_request(path, request.encoded, request.connection_id);
    }
    for (std::string& address : *batch.mutable_heartbeat_addresses()) inbound_.push_item(Heartbeat{std::move(address)});
    if (batch.has_report()) inbound_.push_item(std::unique_ptr<proto::PeerReport>(batch.release_report()));
    if (batch.has_demand()) inbound_.push_item(batch.demand());
  }
  return {};
}

void PeerGateway::handle_request(const PeerPath& path, std::string_view encoded, std::uint32_t connection_id) {
  Result<PendingRequest> pending = decoder_.decode_request(encoded);
  if (pending) {
    pending->connection_id = connection_id;
    return inbound_.push_item(std::move(*pending));
  }
  PendingReply reply{.id = read_commit_header(encoded).id, .other_fields = std::make_unique<proto::CommitReply>()};
  reply.other_fields->set_is_invalid(true);
  encode_error(pending.error(), *reply.other_fields->mutable_error());
  write_reply(path, reply);
}

PeerGateway::ReplyFrame* PeerGateway::find_frame(const PeerPath& path) {
  const FrameKey key(path.kind, path.channel_id);
  if (const auto entry = frames_.find(key); entry != frames_.end()) return entry->second.get();
  const bool is_proxy = path.kind == Kind::proxy;
  Channel* channel = (is_proxy ? proxies_ : nodes_).find_channel(path.channel_id);
  if (!channel) return nullptr;
  return (frames_[key] = std::make_unique<ReplyFrame>(loop_, is_proxy ? proxy_interval_ : Duration::zero(), *channel))
      .get();
}

void PeerGateway::write_output(const PeerPath& path, Output& output) {
  if (auto* reply = std::get_if<PendingReply>(&output)) return write_reply(path, *reply);
  if (const auto* point = std::get_if<CommitPoint>(&output)) return write_point(path, *point);
  CHECK(path.kind != Kind::proxy);
  // A node that learned of the lease's end before the last replies would send their requests again.
  if (const auto entry = frames_.find({Kind::batches, path.channel_id}); entry != frames_.end()) {
    entry->second->pacer.flush_frame();
  }
  proto::Message message;
  message.set_allocated_announcement(std::get<std::unique_ptr<proto::Announcement>>(output).release());
  nodes_.send_message(path.channel_id, message);
}

void PeerGateway::write_reply(const PeerPath& path, PendingReply& pending) {
  if (path.kind == Kind::messages) {
    proto::Message message;
    encode_reply(pending, *message.mutable_commit_reply());
    encode_point(pending.known_point, *message.mutable_commit_reply()->mutable_known_point());
    return nodes_.send_message(path.channel_id, message);
  }
  ReplyFrame* frame = find_frame(path);
  if (!frame) return;
  const std::size_t bytes = kPlainReplyBytes + (pending.other_fields ? pending.other_fields->ByteSizeLong() : 0);
  proto::ReplyBatch& batch = frame->get_batch(path.stream_id);
  encode_reply(pending, *batch.add_replies());
  advance_point(batch, pending.known_point);
  frame->pacer.record_addition(bytes);
}

void PeerGateway::write_point(const PeerPath& path, const CommitPoint& point) {
  if (path.kind != Kind::proxy) {
    proto::Message message;
    message.mutable_announcement()->set_is_broadcast(true);
    encode_point(point, *message.mutable_announcement()->mutable_known_point());
    return nodes_.send_message(path.channel_id, message);
  }
  ReplyFrame* frame = find_frame(path);
  if (!frame) return;
  advance_point(frame->get_batch(path.stream_id), point);
  frame->pacer.record_addition(kPlainReplyBytes);
}

}  // namespace tillerkv
