#pragma once

#include <string>
#include <vector>

#include "protocol/release.h"

namespace tillerkv {

// How nodes find each other. A store registers its node's address from its construction to its destruction.
class NodeRegistry {
 public:
  virtual ~NodeRegistry() = default;

  // The nodes that reach the store, this one included, in ascending order. A dead node leaves within a few seconds.
  virtual std::vector<std::string> get_node_addresses() const = 0;
  // The rules that the nodes use with each other. It never falls once all of them support it.
  virtual ClusterVersion get_cluster_version() const { return get_max_cluster_version(); }
  // Optional: servers of the store that pass a node's requests on to the lease holder, if no node can.
  virtual std::vector<std::string> get_tunnel_addresses() const { return {}; }
};

}  // namespace tillerkv
