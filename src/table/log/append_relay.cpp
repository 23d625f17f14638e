#include "table/log/append_relay.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;
constexpr Duration kUnusedLinkLifetime = 20s;
// For each link and each stream. One append may exceed it.
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;

}  // namespace

void RelaySender::relay_append(proto::Message& message) {
  proto::AppendRequest& request = *message.mutable_append_request();
  google::protobuf::RepeatedPtrField<std::string> addresses;
  addresses.Swap(request.mutable_relay_addresses());
  request.set_is_relayed(true);
  for (const std::string& address : addresses) {
    Target& target = targets_[address];
    target.use_time = loop_.get_time();
    if (!target.link) {
      target.link = std::make_unique<Link>(
          loop_, identity_, address, Service::log, kIdleTimeout,
          Channel::Handlers{
              .handle_message = [](proto::Message& reply) -> Result<void> { return reject_message(reply); },
              .handle_close = [](const Error&) {}});
    }
    if (target.link->get_queued_bytes() < kMaxQueuedBytes) target.link->send_message(message);
  }
  request.set_is_relayed(false);
}

void RelaySender::close_unused_links() {
  const Instant now = loop_.get_time();
  std::erase_if(targets_, [&](const auto& entry) { return now - entry.second.use_time > kUnusedLinkLifetime; });
}

void RelayReceiver::add_append(ChannelId id, proto::AppendRequest request) {
  Stream& stream = streams_[id];
  if (stream.bytes >= kMaxQueuedBytes) return;
  const std::size_t bytes = request.ByteSizeLong();
  stream.bytes += bytes;
  stream.appends.push_back({std::move(request), bytes});
}

void RelayReceiver::store_appends(StoreFunction store_append) {
  for (bool has_stored = true; std::exchange(has_stored, false);) {
    for (auto& [id, stream] : streams_) {
      for (; !stream.appends.empty(); stream.appends.pop_front()) {
        Append& append = stream.appends.front();
        const std::uint64_t last_index = append.request.previous_index() + append.request.records_size();
        if (!store_append(append.request)) break;
        has_stored = true;
        stream.bytes -= append.bytes;
        stream.stored_index = last_index;
      }
    }
  }
}

std::uint64_t RelayReceiver::get_relayed_index() const {
  std::uint64_t highest = 0;
  std::uint64_t second = 0;
  for (const auto& [id, stream] : streams_) {
    second = std::max(second, std::min(highest, stream.stored_index));
    highest = std::max(highest, stream.stored_index);
  }
  return second;
}

}  // namespace tillerkv
