#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"

namespace tillerkv {

// A node stores nothing, so after a restart it knows only its configured table servers, which may all have been
// replaced. A handshake from a log member gives it the current addresses.
class NodeIntroducer {
 public:
  NodeIntroducer(EventLoop& loop, const Identity& identity) : loop_(loop), identity_(identity) {}

  // Starts one handshake with each node of `topology` that is not among the sorted `present_addresses`.
  void connect_absent_nodes(const proto::Topology& topology, const std::vector<std::string>& present_addresses);

 private:
  EventLoop& loop_;
  const Identity& identity_;
  std::map<std::string, std::unique_ptr<Channel>> channels_;  // By address.
};

}  // namespace tillerkv
