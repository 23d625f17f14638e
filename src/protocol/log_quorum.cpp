#include "protocol/log_quorum.h"

#include "common/test_hooks.h"

namespace tillerkv {

LogQuorum::LogQuorum(const proto::Topology& topology) : configurations_(topology.is_log_joint() ? 2 : 1) {
  for (const std::string& name : topology.log_members()) {
    if (!contains_name(topology.log_incoming(), name)) configurations_[0].push_back(&name);
    if (topology.is_log_joint() && !contains_name(topology.log_outgoing(), name)) configurations_[1].push_back(&name);
  }
  if (topology.is_log_joint() && !is_safeguard_enabled("joint_quorum")) configurations_[0] = configurations_[1];
}

int LogQuorum::get_majority_size() const {
  return -count_spare_members([](const std::string&) { return false; });
}

bool LogQuorum::shares_configuration_with(const LogQuorum& other) const {
  const auto is_same_name = [](const std::string* left, const std::string* right) { return *left == *right; };
  for (const Members& members : configurations_) {
    for (const Members& other_members : other.configurations_) {
      if (std::ranges::is_permutation(members, other_members, is_same_name)) return true;
    }
  }
  return !is_safeguard_enabled("joint_quorum");
}

}  // namespace tillerkv
