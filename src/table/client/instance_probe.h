#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/channel.h"

namespace tillerkv {

// Determines the cluster instance of a table server by a handshake that names no instance and no log member.
class InstanceProbe {
 public:
  // Called only for a server that has the cluster ID of `identity`, once it has joined an instance. `is_foreign` is
  // true if this process has joined another one.
  using Callback = std::function<void(const std::string& address, bool is_foreign)>;

  InstanceProbe(EventLoop& loop, Identity identity, Callback handle_result);

  // Requires: this process has joined an instance.
  void probe_address(const std::string& address);

 private:
  using Channels = std::map<std::string, std::unique_ptr<Channel>>;  // By address.

  void finish_probe(Channels::iterator entry);

  EventLoop& loop_;
  Identity identity_;  // With a context of its own.
  std::shared_ptr<const ClusterContext> process_context_;
  Callback handle_result_;
  Channels channels_;
};

}  // namespace tillerkv
