#include "node/commit_proxy.h"

#include "protocol/conversions.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
// Of a batch without requests, with its report.
constexpr std::size_t kBatchOverheadBytes = 128;

}  // namespace

CommitProxy::Upstream::Upstream(CommitProxy& proxy, const std::string& leader_address)
    : channel(proxy.loop_, proxy.loop_.connect(leader_address, Service::proxied), proxy.identity_, kIdleTimeout,
              Role::server,
              {.handle_message = std::bind_front(&CommitProxy::handle_leader_message, &proxy),
               .handle_close = std::bind_front(&CommitProxy::close_upstream, &proxy, leader_address)}),
      pacer(proxy.loop_, proxy.frame_interval_, [this] {
        channel.send_message(frame);
        frame.Clear();
      }) {}

CommitProxy::CommitProxy(Host& host, const Identity& identity, Duration frame_interval)
    : loop_(host.create_loop("proxy")),
      identity_(identity),
      frame_interval_(frame_interval),
      nodes_(host, loop_, Service::proxy, identity, kIdleTimeout, Role::server,
             {.handle_message = [this](ChannelId id, Channel&,
                                       proto::Message& message) { return handle_node_message(id, message); },
              .handle_close = std::bind_front(&CommitProxy::close_stream, this)}) {}

Result<void> CommitProxy::handle_node_message(ChannelId id, proto::Message& message) {
  const auto stream = streams_.find(id);
  if (stream == streams_.end()) {
    if (!message.has_proxy_request()) return make_error(ErrorCode::closed, "stream {} has no leader", id);
    const std::string& address = message.proxy_request().leader_address();
    const auto upstream = upstreams_.try_emplace(address, *this, address).first;
    ++upstream->second.stream_count;
    streams_.emplace(id, upstream);
    return {};
  }
  if (!message.has_request_batches()) return reject_message(message);
  Upstream& upstream = stream->second->second;
  for (proto::RequestBatch& batch : *message.mutable_request_batches()->mutable_batches()) {
    const std::size_t bytes = kBatchOverheadBytes + batch.requests().size();
    batch.set_stream_id(id);
    *upstream.frame.mutable_request_batches()->add_batches() = std::move(batch);
    upstream.pacer.record_addition(bytes);
  }
  return {};
}

Result<void> CommitProxy::handle_leader_message(proto::Message& message) {
  if (!message.has_reply_batches()) return reject_message(message);
  proto::Message forwarded;
  proto::ReplyBatch& forwarded_batch = *forwarded.mutable_reply_batches()->add_batches();
  for (proto::ReplyBatch& batch : *message.mutable_reply_batches()->mutable_batches()) {
    forwarded_batch.Swap(&batch);
    nodes_.send_message(forwarded_batch.stream_id(), forwarded);
  }
  return {};
}

void CommitProxy::close_stream(ChannelId id) {
  const auto stream = streams_.extract(id);
  if (stream && --stream.mapped()->second.stream_count == 0) upstreams_.erase(stream.mapped());
}

void CommitProxy::close_upstream(const std::string& leader_address, const Error& error) {
  const auto upstream = upstreams_.find(leader_address);
  proto::Message message;
  encode_error(format_error(ErrorCode::closed, "the proxy has lost {}: {}", leader_address, error.message),
               *message.mutable_close_reason());
  std::erase_if(streams_, [&](const auto& stream) {
    if (stream.second == upstream) nodes_.send_message(stream.first, message);
    return stream.second == upstream;
  });
  upstreams_.erase(upstream);
}

}  // namespace tillerkv
