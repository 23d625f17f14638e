#include "table/client/lease/renewal_links.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;

}  // namespace

void RenewalLinks::update_links(absl::FunctionRef<bool(const std::string& name)> is_needed) {
  auto previous_links = std::exchange(links_, {});
  for (const auto& [address, replica] : discovery_.get_replicas()) {
    if (discovery_.find_replica(replica.name) != &replica || !is_needed(replica.name)) continue;
    if (links_.insert(previous_links.extract(address)).inserted) continue;
    const auto handle_message = [this, address](proto::Message& message) -> Result<void> {
      if (!message.has_append_reply()) return reject_message(message);
      handle_reply_(links_.at(address)->get_peer().name());
      return {};
    };
    links_[address] = std::make_unique<Link>(
        loop_, discovery_.get_identity(), address, Service::log, kIdleTimeout,
        Channel::Handlers{.handle_message = handle_message, .handle_close = [](const Error&) {}});
  }
}

void RenewalLinks::send_renewal(const std::string& name, std::uint64_t epoch, std::uint32_t silence_ms) const {
  const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
  const auto link = replica ? links_.find(replica->link->get_address()) : links_.end();
  if (link == links_.end()) return;
  count_probe("separate_renewal_sent");
  proto::Message message;
  proto::AppendRequest& request = *message.mutable_append_request();
  request.set_is_renewal(true);
  request.set_epoch(epoch);
  request.set_silence_ms(silence_ms);
  link->second->send_message(message);
}

}  // namespace tillerkv
