#include "table/log/append_relay.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;
constexpr Duration kUnusedLinkLifetime = 20s;
// For each link. One append may exceed it.
constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;

}  // namespace

void RelaySender::relay_append(proto::Message& message) {
  proto::AppendRequest& request = *message.mutable_append_request();
  google::protobuf::RepeatedPtrField<std::string> addresses;
  addresses.Swap(request.mutable_relay_addresses());
  request.set_is_relayed(true);
  const bool is_heartbeat = request.has_holder();
  if (is_heartbeat) can_relay_ = !addresses.empty();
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
    can_relay_ &= target.link->is_open();
    if (!is_heartbeat && target.link->get_queued_bytes() < kMaxQueuedBytes) target.link->send_message(message);
  }
  request.set_is_relayed(false);
}

void RelaySender::close_unused_links() {
  const Instant now = loop_.get_time();
  std::erase_if(targets_, [&](const auto& entry) { return now - entry.second.use_time > kUnusedLinkLifetime; });
}

}  // namespace tillerkv
