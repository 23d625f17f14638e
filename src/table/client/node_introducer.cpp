#include "table/client/node_introducer.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;

}  // namespace

void NodeIntroducer::connect_absent_nodes(const proto::Topology& topology,
                                          const std::vector<std::string>& present_addresses) {
  std::erase_if(channels_, [](const auto& entry) { return entry.second->is_open(); });
  for (const std::string& address : topology.node_addresses()) {
    if (std::ranges::binary_search(present_addresses, address) || channels_.contains(address)) continue;
    channels_[address] = std::make_unique<Channel>(
        loop_, loop_.connect(address, Service::client), identity_, kIdleTimeout, Role::server,
        Channel::Handlers{.handle_message = [](proto::Message&) { return Result<void>(); },
                          .handle_close = [this, address](const Error&) { channels_.erase(address); }});
  }
}

}  // namespace tillerkv
