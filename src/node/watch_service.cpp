#include "node/watch_service.h"

#include "protocol/validation.h"

namespace tillerkv {

void WatchService::handle_request(ChannelId channel_id, const proto::WatchRequest& request) {
  Client& client = clients_[channel_id];
  if (const auto entry = client.watches.find(request.id()); entry != client.watches.end()) {
    store_.cancel_watch(entry->second.store_id);
    remove_watch(client, request.id());
  }
  if (request.is_cancellation()) return;
  if (const Result<void> result = add_watch(channel_id, client, request); !result) {
    proto::WatchReply reply;
    encode_error(result.error(), *reply.mutable_error());
    send_reply(channel_id, request.id(), reply);
  }
}

void WatchService::handle_close(ChannelId channel_id) {
  const auto client = clients_.extract(channel_id);
  if (!client) return;
  for (const auto& [id, watch] : client.mapped().watches) {
    store_.cancel_watch(watch.store_id);
    quota_.remove_watch(watch.bound_bytes);
  }
}

Result<void> WatchService::add_watch(ChannelId channel_id, Client& client, const proto::WatchRequest& request) {
  RETURN_IF_ERROR(validate_range(request.begin(), request.end()));
  if (request.begin() == request.end()) return make_error(ErrorCode::invalid_argument, "the watched range is empty");
  const std::size_t bound_bytes = request.begin().size() + request.end().size();
  RETURN_IF_ERROR(client.quota.check_capacity(bound_bytes));
  RETURN_IF_ERROR(quota_.check_capacity(bound_bytes));
  const Result<std::uint64_t> store_id = store_.add_watch(
      {request.begin(), request.end()}, [this, channel_id, &client, id = request.id()](proto::WatchReply& reply) {
        if (!reply.is_registered()) remove_watch(client, id);
        send_reply(channel_id, id, reply);
      });
  RETURN_IF_ERROR(store_id);
  client.watches[request.id()] = {*store_id, bound_bytes};
  client.quota.add_watch(bound_bytes);
  quota_.add_watch(bound_bytes);
  return {};
}

void WatchService::remove_watch(Client& client, std::uint64_t id) {
  const std::size_t bound_bytes = client.watches.extract(id).mapped().bound_bytes;
  client.quota.remove_watch(bound_bytes);
  quota_.remove_watch(bound_bytes);
}

void WatchService::send_reply(ChannelId channel_id, std::uint64_t id, const proto::WatchReply& reply) {
  proto::Message message;
  *message.mutable_watch_reply() = reply;
  message.mutable_watch_reply()->set_id(id);
  authenticator_.encode_tagged_point(decode_point(reply.point()), *message.mutable_watch_reply()->mutable_point());
  channels_.send_message(channel_id, message);
}

}  // namespace tillerkv
