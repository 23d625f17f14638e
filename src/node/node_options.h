#pragma once

#include <string>

#include "leader/leader_options.h"
#include "node/point_authenticator.h"

namespace tillerkv {

struct NodeOptions {
  std::string cluster_id;
  std::string address;  // At which other processes reach this one.
  std::string zone;     // Empty: the node is its own failure domain.
  LeaderOptions leader;
  KeyedHash commit_point_hash;
};

}  // namespace tillerkv
