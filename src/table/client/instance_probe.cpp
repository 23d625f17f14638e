#include "table/client/instance_probe.h"

#include <utility>

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;

}  // namespace

InstanceProbe::InstanceProbe(EventLoop& loop, Identity identity, Callback handle_result)
    : loop_(loop),
      identity_(std::move(identity)),
      process_context_(std::exchange(identity_.context, std::make_shared<ClusterContext>())),
      handle_result_(std::move(handle_result)) {}

void InstanceProbe::probe_address(const std::string& address) {
  const auto [entry, is_new] = channels_.try_emplace(address);
  if (!is_new) return;
  Channel::Handlers handlers;
  handlers.handle_open = [this, entry] {
    if (entry->second->get_peer().instance_id() != 0) return finish_probe(entry);
    // The server sends a notice when it joins an instance.
    proto::Message message;
    message.mutable_notice_request();
    entry->second->send_message(message);
  };
  handlers.handle_message = [this, entry](proto::Message&) {
    if (entry->second->get_peer().instance_id() != 0) finish_probe(entry);
    return Result<void>();
  };
  handlers.handle_close = [this, entry](const Error&) { channels_.erase(entry); };
  entry->second = std::make_unique<Channel>(loop_, loop_.connect(address, Service::log), identity_, kIdleTimeout,
                                            Role::server, std::move(handlers));
}

void InstanceProbe::finish_probe(Channels::iterator entry) {
  const auto probe = channels_.extract(entry);
  const std::uint64_t instance_id = probe.mapped()->get_peer().instance_id();
  handle_result_(probe.key(), !are_instances_compatible(instance_id, process_context_->get_instance_id()));
}

}  // namespace tillerkv
