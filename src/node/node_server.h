#pragma once

#include <memory>
#include <string>
#include <vector>

#include "leader/leader_options.h"
#include "protocol/channel.h"
#include "runtime/host.h"
#include "store/store_options.h"

namespace tillerkv {

struct NodeOptions {
  std::string cluster_id;
  std::string address;  // At which other processes reach this one.
  std::vector<std::string> table_addresses;
  StoreOptions store;
  LeaderOptions leader;
};

// An engine node: serves reads, forwards commits and stands for election. It has no durable state.
class NodeServer {
 public:
  NodeServer(Host& host, NodeOptions options);
  ~NodeServer();

  // Hands over the lease if the node holds it, then calls `handle_done` on the node's loop. Thread-safe.
  void shut_down(Task handle_done);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
