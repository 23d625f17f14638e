#pragma once

#include <memory>

#include "node/node_options.h"
#include "protocol/channel.h"
#include "runtime/host.h"
#include "store/store.h"

namespace tillerkv {

// Returns a Store that runs on `loop` for the process `identity`. It may create further loops on `host`.
using StoreFactory =
    std::function<std::unique_ptr<Store>(Host& host, EventLoop& loop, const Identity& identity, StoreUse use)>;

// An engine node: serves reads, forwards commits and stands for election. It has no durable state.
class NodeServer {
 public:
  NodeServer(Host& host, NodeOptions options, const StoreFactory& create_store);
  ~NodeServer();

  // Hands over the lease if the node holds it, then calls `handle_done` on one of the node's loops. Thread-safe.
  void shut_down(Task handle_done);
  // Calls `handle_status` on one of the node's loops, after each has run. Thread-safe.
  void collect_status(std::function<void(proto::NodeStatus)> handle_status);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
